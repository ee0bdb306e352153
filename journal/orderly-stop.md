# Orderly stops

**Problem.** SIGTERM made a server drain, and exit anyway if the drain was refused. SIGTERM to all four servers of a
cluster, as at a scheduler's time limit, therefore ended with four exit codes of 0 and no model. So did a rolling update
of three servers that waited only for an open port.

## Options

These were rejected on paper, so they have no figures.

| Option | Why not |
|---|---|
| The last servers take a final checkpoint | It needs the managers, etcd and every range to serve while the same signal ends them. It cannot save the three members of one range, and a restore has a new cluster id, which ends the workers. |
| Refuse to exit while holding a last copy | SIGKILL follows. It remains the answer to a full disk. |
| The next process resumes the old server id | An old copy of the directory would resume a member that has forgotten entries. |
| Link the processes by a disk id, as disk durability does | A directory from an earlier stop has the same id, and would pass for an empty joiner log of a later process. |
| Only the last member writes | Nobody knows who is last when the managers stop too, and the model would rest on one disk. |

**Chosen.** A server ends its roles, writes its replicas, joiner logs and map in the formats of disk durability, and then a
marker that names its id. The next process reports the ids for which it has markers. Because the files are the final state
of that id, a stopped server is a paused one whose memory is on disk, and the existing rebuild decides whether they are
current. No new rule compares files or clocks.

## Details that needed a decision

- Stopped servers count as crashed when the managers decide whether one server may serve alone. Otherwise SIGTERM to two of
  three servers would stop training where SIGKILL does not. The first epoch after a rebuild from saved files is the exception:
  it would turn three copies on disk into one in memory.
- A process that has inherited a marker stores each map before it acknowledges anything in it. Otherwise a crash of all
  servers plus the loss of etcd would bring back the map under which the files were current.
- A stopping server sends notices instead of heartbeats, and each manager remembers them. A request that must reach etcd
  before the exit would fail when all servers stop, because managers that hear no server change nothing.
- A stopped standby is not forgotten when a joiner log is full, although a crashed one is. The simulator lost a range that
  way in one of the first 4,000 seeds.

## Measurements

Four servers of one thread held 1.2 GB of values (3.7 GB of replicas) on one virtual disk, while one worker pushed every 10 ms
and unrelated builds kept the 32 cores busy. Each server was restarted 0.2 s after the last exit. One run each; no push was lost.

| Signal | Until all have exited | Longest push |
|---|---|---|
| SIGTERM to one server, which drains | 1.6 s | 0.04 s |
| SIGINT to one, which saves | 1.4 s | 0.08 s |
| SIGTERM to two | 2.0 s | 0.10 s |
| SIGTERM to three | 3.1 s | 2.1 s, because one serves alone only once the others have stopped |
| SIGTERM to all | 2.8 s | 4.8 s |
| SIGTERM to all, and to the managers | 5.6 s | 5.1 s |

## The last server to stop

At first a stop counted as a confirmed crash, so the last member of a range served alone. When five servers were signalled together
and one directory did not return, 12 of 16 ranges were stuck: that server had been alone in the map for 115 ms, which outdated
all other files. A delay before serving alone would only move the problem to slower stops. The last server now waits for a second, as with
disk durability. The price is that stopping two of three servers pauses training.
