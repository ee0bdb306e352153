# `up` gave up every recovery that took over 120 s

- **Found by:** independent, model-run checks of the core and of the operator's tools.
- **Symptom:** A large model, or one on a slow disk, never opened, and the error offered `down --discard`.
- **Cause:** The timeout covered the whole start.
- **Fix:** It applies only while the servers neither read files (`rchar` of /proc/PID/io) nor gain rows. The error names the
  first range's reason, and says to follow `status` while `up` waits, since those commands need the managers.
- **Cost:** A start that stalls fails after 120 to 240 s. Ctrl-C during a recovery takes effect only after it.
- **Test:** tests/unit/manager/readiness_test.cc
