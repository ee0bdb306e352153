# A server with packet loss was readmitted endlessly

Found by an independent, model-run check of the core. With 20% loss, one server was evicted 31 times in 90 s, and calls exceeded 2 s.

**Cause.** An eviction for silence started no quarantine, so that a paused server could return at once and catch up.

**Fix.** From the third eviction in a row, each within 15 s of an admission, the doubling quarantine applies whatever the reason. While
the ranges have three participants without that server, it must also have had no gap in its heartbeats for that long. One run of the
reproduction then had three evictions, and a longest call of 1.5 s.

**Cost.** A server that pauses three times in quick succession may return too late to catch up, and needs a copy.

**Test.** `AdaptiveTimeoutTest.AServerThatKeepsFallingSilentReturnsOnlyOnceItIsSteady`.
