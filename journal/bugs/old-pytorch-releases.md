# Supported releases of PyTorch raised on private functions

- **Found by** an independent, model-run check of the assumptions about other systems.
- **Symptom.** 2.3 failed at import, and 454 of 923 tests failed on 2.6.
- **Cause.** Only the newest release was tested. CPU builds before 2.8 lack `_storage_Use_Count`, and their DDP sets `_use_python_reducer` later.
- **Fix.** Releases before 2.6 are refused, because `weights_only` can be bypassed there (CVE-2025-32434). On 2.6 and 2.7 the use count is read from the storage's header, whose layout `intrusive_ptr.h` defines.
- **Also.** With a 2-D input and `include_last_offset`, 2.6 drops the last bag, and one run in two pushed a gradient from uninitialized memory. The module now ignores the option there, as 2.13 does.
- **Cost.** CI installs a second prefix.
- **Tests.** `.ci/run` runs a part of the tests on 2.6.
