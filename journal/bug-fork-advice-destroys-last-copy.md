# The advice for a forked history destroyed the only copy of a range

**Found by** simulator seed 80162478, whose operator follows the advice of `status`. Two members of a range had crashed, the
third had saved it in a stop, and etcd was rolled back while a firewall reset that server's connections. The managers continued
without its newer map. The operator emptied its directory, as told, and the range could never be rebuilt.

**Cause.** The advice assumed that the cluster in etcd needs nothing from the server.

**Fix.** It says to move the directory away, and to keep it until the cluster is healthy. No cost.

**Test.** `ForkedHistory.NewerDisksKeepTheirFilesAndStopAClusterThatContinuedFromAnOldDirectory` checks the message.

**Not fixed.** The fork itself, which seed 80575089 shows too (2 of 600,000 seeds). The crashed members confirm the map with their
log files, so [the former member is no witness](bug-recovery-abandons-former-member.md), although the rebuild needs it. The range
waits, and serves no old row. Waiting for it whenever the members have crashed would need an operator after every power loss of
two servers whose third is gone, even if they have snapshots. Untried: servers report during the recovery whether they have
snapshots. `StoreRestart.ARangeWhoseMembersHaveOnlyLogsWaitsForItsFormerMember` is the expected failure.
