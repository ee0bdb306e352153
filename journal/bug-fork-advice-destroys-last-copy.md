# The advice for a forked history destroyed the only copy of a range

**Found by** simulator seed 80162478, whose operator follows the advice of `status`. Two members of a range had crashed, the
third had saved it in a stop, and etcd was rolled back while a firewall reset that server's connections. The managers continued
without its newer map. The operator emptied its directory, as told, and the range could never be rebuilt.

**Cause.** The advice assumed that the cluster in etcd needs nothing from the server.

**Fix.** It says to move the directory away, and to keep it until the cluster is healthy. No cost.

**Test.** `ForkedHistory.NewerDisksKeepTheirFilesAndStopAClusterThatContinuedFromAnOldDirectory` checks the message.

**Not fixed.** The fork itself is the rest of bug 19: a reset looks like a crash. The range waits, and serves no old row. The
simulated operator knows only one of the two choices, so such a seed still fails its progress check.
