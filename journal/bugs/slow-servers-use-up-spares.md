# Slow servers used up the spares

- **Found by** the run of [64 servers](../time-at-full-size.md#slow-machines-use-up-the-spares), and reproduced by an independent, model-run check of the limits.
- **Symptom.** Seven servers were replaced in 160 s without any gain, because the slow machine kept changing. A crash then found no spare, while recovered servers stayed excluded.
- **Cause.** Any slowness of 2 s evicted a server, however little it cost and however many others were as slow. An exclusion ended early only if a range lacked
  participants, which substitutes supply.
- **Fix.** A vacancy in the ring ends all exclusions. While the cluster keeps two thirds of its throughput, a server gets 12 s to shed load or recover, unless it loses packets.
  It is replaced only if there are spares for all servers that lag at least half as much. Waiting for a CPU counts only while the server's links lag.
- **Cost.** A server that is still slow may fill a vacancy. A lasting delay that costs little throughput is tolerated for 12 s instead of 2.
- **Tests.** `SlowServer.ReturnsOnceACrashFindsNoSpare`; `SlowServerDetectorTest.AVacancyEndsAnExclusionThatAnotherManagerHasDecided`, `GivesAServerThatShedsLoadTimeToRecover` and
  `EvictsNobodyIfAnEquallySlowServerWouldRemain`.
