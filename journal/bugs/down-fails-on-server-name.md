# `down` failed beside a server whose name is not UTF-8

- **Found by:** CI, in the teardown of `test_promtool_accepts_every_page_whatever_the_labels`, which is its test.
- **Cause:** Since 1bba008 the cluster's record lists the directory of every external server, and JSON cannot hold that name.
- **Fix:** Invalid bytes are replaced. The next `up` then does not take that directory for an abandoned one, and keeps it.
- **Remainder:** An independent, model-run check found that `up` then refuses that directory, and that `up` with a `--data-dir` that is not UTF-8
  started all nodes before a JSON error. Both paths are now refused before anything starts. An existing directory of a server stays usable, as does
  such a name with a `--data-dir` elsewhere. The tests end in `is_not_utf8`.
