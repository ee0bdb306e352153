# `down` failed beside a server whose name is not UTF-8

- **Found by:** CI, in the teardown of `test_promtool_accepts_every_page_whatever_the_labels`, which is its test.
- **Cause:** Since 1bba008 the cluster's record lists the directory of every external server, and JSON cannot hold that name.
- **Fix:** Invalid bytes are replaced. The next `up` then does not take that directory for an abandoned one, and keeps it.
