"""Opens, initializes, reads and overwrites the tables behind the modules."""
