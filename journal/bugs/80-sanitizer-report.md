# A false ThreadSanitizer report failed CI

CI reported a race in Asio's `start_op`. An independent, model-run review found the cause, and reproduced it in five of five runs.

**Cause.** A spawned child shares its parent's memory until it executes, but not its descriptors. The sanitizer's interceptors of `open`
and `dup2` recorded the child's calls as accesses to the parent's descriptors with the same numbers.

**Fix.** The child uses raw system calls. A suppression would not do, because the report appears under several names.

**Test.** `SpawnProcess.TouchesNoDescriptorOfItsParent`, in the `tsan` group.
