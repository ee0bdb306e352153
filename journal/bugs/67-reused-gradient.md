# GradScaler stopped unscaling a reused gradient

Found by an independent, model-run check of the PyTorch connector. After `grad.fill_(0)` or `grad *= 0`, later pushes were 65,536 times too large.

**Cause.** A gradient remembers that it was unscaled, because two optimizers may hold it. Only `zero_()` reset that.

**Fix.** Values that are added or copied to a pushed gradient start a new step, however the old ones were cleared. It costs nothing.

**Test.** `test_scaler_unscales_a_reused_gradient`.
