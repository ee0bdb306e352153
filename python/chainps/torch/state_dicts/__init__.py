"""Saves and loads the state dictionaries of modules and optimizers."""
