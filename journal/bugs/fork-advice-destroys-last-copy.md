# The advice for a forked history destroyed the only copy of a range

**Found by** simulator seed 80162478, whose operator follows the advice of `status`. Two members of a range had crashed, the
third had saved it in a stop, and etcd was rolled back while a firewall reset that server's connections. The managers continued
without its newer map. The operator emptied its directory, as told, and the range could never be rebuilt.

**Cause.** The advice assumed that the cluster in etcd needs nothing from the server.

**Fix.** It says to move the directory away, and to keep it until the cluster is healthy. No cost.

**Test.** `ForkedHistory.NewerDisksKeepTheirFilesAndStopAClusterThatContinuedFromAnOldDirectory` checks the message.

The fork itself, which seed 80575089 shows too (2 of 600,000 seeds), has [its own fix](recovery-abandons-former-member.md).
