# Orderly restarts of managers

## Problem

A restarted member never trusted its directory (etcd-rejoin.md). It left etcd and joined again, which needs a quorum of the other two. That had three effects:

- With one machine down, an orderly restart of a second manager ended the quorum until the first returned.
- A rolling restart that did not read the managers' logs stopped the next machine during a join. 21 of 28 such restarts delayed a call by over 2 s.
- Kubernetes replaced all three managers in 6 s, behind a DNS cache of 30 s. No manager kept connections to most members across an election, so the managers took it
  for a possible rollback, and the next server crash stalled training until an operator acted.

## The stop token

Raft tolerates a pause of any length. A restart differs only in that the directory may be another one, so the member must prove that it is not.

| Option | Verdict |
|---|---|
| A marker of the orderly stop in the directory | An image that was taken during the stop has it for ever |
| A token in etcd | The member needs it exactly when etcd has no quorum |
| A token in the memory of the other managers, any of which may confirm it | A holder that was cut off during one start would confirm an image at a later one |
| The same, but every holder must return it, and thereby forgets it | Chosen |

The holders are the managers that answered at the stop. If one of them restarts or stays silent for 5 s, the member starts as before. The token therefore covers a restart
while a machine is down, but not the loss of a machine during a restart. It is not used while another member waits, because that one may conclude from the same reports that it alone starts.

Every start asks each manager whose member answers to forget the token. A sole holder that is cut off from such a start keeps it, and could later confirm an image
of that stop. The managers do not rely on the token for the map: unless most members have kept running, they still confirm the map with the servers (configuration-store.md).

The first version gave a token only to a member that answered a linearizable read, and fell back to a join after one timeout of 1 s. At a load average of 175, two of six restarts joined
instead of resuming. Being a running voter suffices, since any running member may pause.

## The delayed exit

The first version waited only for members that answered. A joining member answers nobody between its removal and the start of its etcd, and the test hit that window: the manager
exited and left one voter of two. It now also waits for a member that its own etcd does not list as a voter.

## Readiness

"Its member votes" is not enough for the third effect, because a member can vote while the other managers still resolve its old address. `/ready` also needs the
connections from which the managers prove an election, in both directions, and a confirmed term.

## Result

Two runs each restarted 102 machines that had a manager and a server, in turn and gated only on the two `/ready` pages, while two workers trained. Every member resumed from its directory, no map
needed a confirmation, and the longest calls took 0.02 and 0.06 s. With one machine off, a restart of a second manager and then a server crash delayed no call by more than 0.41 s (one run).
The rollout under Kubernetes has not been repeated; a test blocks one manager's connections instead of using a DNS cache.
