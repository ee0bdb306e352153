"""The parts of `Dense`: its parameters, its buffers and their copies on the servers."""
