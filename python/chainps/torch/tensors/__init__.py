"""Tensors without storage, and transfers between the host and a GPU."""
