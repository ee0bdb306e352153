"""The gradients of server parameters, their norms, and how local optimizers skip them."""
