# An export omitted matrices, a publisher hid its interruption, and a copy needed its original

**Found by** independent, model-run checks of the export and backup tools.

**Symptom.** `export --table` of an imported `Dense` had only the biases. An interrupted `publish --count 1` exited with 0. A copy of `full/monday` and
`increments/tuesday` passed its verification by reading the original parent.

**Cause.** The prefix selected only dense tensors. The loop did not compare its count. Only a sibling parent has a relative path.

**Fix.** The prefix selects all tables, and the count is checked. A reader first looks for the parent's id up to three levels around the child. A second path in
the manifest would need a new format, and would not help existing checkpoints.

**Tests.** `test_export_of_a_module_includes_its_imported_matrices`, `test_interrupted_publisher_fails_unless_it_has_published_its_count` and
`test_increment_that_is_copied_with_its_parent_needs_no_original`.

**Cost.** Up to nine failed opens per ancestor that is no sibling.
