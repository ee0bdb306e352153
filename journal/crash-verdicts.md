# Crash verdicts

## Problem

A FIN followed by a refused port, or a new process at a server's address, was taken as proof of a crash, and was final.
When one manager's proxy was down for 50 ms, it marked six live servers as crashed and all 64 ranges as lost. Paused servers
that resumed after their host names had been reused did the same to their replacements.

## Options

Only the last was built.

- **No verdicts, only timeouts.** Every process exit would stall training for 500 ms instead of under 100.
- **A second witness, and still final.** The restart of a server's own sidecar looks like a crash to every witness.
- **A guess that deletes nothing** (chosen). It needs that nobody hears the server. The server stays a standby, and a heartbeat
  that names the map with the verdict withdraws it; an older heartbeat may come from a dead process. Joiners now keep a log after
  a crash too, and a loss is reported two failure timeouts after the last verdict, because it stops the workers' pushes.

## Wrong guesses

- *A chain link that is not open is a witness.* A delayed report from before the link first opened evicted the source of a
  finished copy, and the new epoch discarded the copy. Only a connection or attempt that has ended counts.
- *A manager's connection shows that a server's address works.* A manager reached resumed servers that the other servers did
  not, and the cluster went through 40 maps. Admission now needs the [survey](failure-detection.md#cuts-between-servers).
- *A client can ignore a lost range.* If the range returns, the client's staged fragments block `sync()`. It now keeps asking for
  the map, and then recovers its own session.
- *If every listed server has crashed, nobody has a newer map.* After an undetected rollback of etcd, a restarted manager saw the
  last server of the old map crash 47 ms after its start, before any heartbeat. It published a fork, and refused the real map from
  then on (seed 703198502 on 43b1c96). A manager now publishes nothing until it has heard some server.

## Checks

Simulator seeds 0 to 299 catch each of the seeded bugs `final_crash_verdict`, `forget_crashed_standby`, `sole_participant` and
`refusal_confirms_crash`.
