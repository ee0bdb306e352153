# A faulty server displaced the healthy spare repeatedly

- **Found by:** an independent, model-run check of the [restoration of failure domains](restarts-merge-failure-domains.md), which caused it.
- **Symptom:** The spare shared the domain of another server, and one server failed only while it held replicas. In 60 s it returned 45 times
  after OOM kills, 4 times with a full disk and 5 times with a slow disk. Each return restarted its copies and ended in a failover.
- **Cause:** Every idle server was a candidate at once. The quarantine is per process and covers no crash.
- **Fix:** A crash or eviction starts a backoff for the server's failure domain: 5 s, multiplied by 8 up to 30 minutes, and reset after an hour
  without a failure. The domain is the key, because a restart may change the name and the address. Each case now has 2 returns in 60 s.
- **Cost:** The chains may lack that domain during the backoff. A manager's restart resets it. With disk durability, a return is tried
  whatever the free disk space.
- **Test:** `FailureDomainTest.RepeatedFailuresDelayTheReturnExponentially`.
- **Later:** No server returned to a ring that cannot settle for lack of memory (`ARestartedServerReturnsToServersThatAreOverHalfFull`).
  A return now requires only stable ranges.
