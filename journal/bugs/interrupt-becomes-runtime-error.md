# Ctrl-C just before a call failed became a RuntimeError

**Found by.** An independent, model-run check of the clients.

**Symptom.** A SIGINT in the last 50 ms of a failing call was lost, and the call raised a bare `RuntimeError`. No wrong value followed.

**Cause.** The conversion of a C++ error runs Python code, in which the signal's handler raised. pybind11 then used its default conversion.

**Fix.** The handler's exception replaces the error. **Cost.** None.

**Test.** `test_interrupt_during_the_conversion_of_an_error_is_raised`.
