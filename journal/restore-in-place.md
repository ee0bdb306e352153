# The managers own restores

## The problem

One lost range meant stopping every server by hand, gathering the checkpoint on one machine, and sending the whole model from there.
The command did all the work, so its death left a closed cluster. It also decided by probing addresses whether the old servers had stopped,
and a firewall that resets connections made running servers look stopped: they kept training a model that the operator had discarded
(`test_replaced_servers_behind_a_resetting_firewall_serve_no_worker`, an expected failure).

## The design

1. The command has the servers verify the files, and checks that each range can be expected to acknowledge.
2. One etcd transaction swaps the map, starts a new generation and closes the cluster to workers.
3. A manager tells each old server that its cluster was replaced, as it did before. The server now recreates its `ServerProcess`.
4. Every manager runs a `RestoreDriver`: it divides the files among the servers that have them, records the loaded parts, waits for
   the acknowledgements and opens the cluster.

## Options

| Question | Options | Choice and reason |
|---|---|---|
| What is an acknowledgement? | (a) A reply to a new "refuse clients" call, before the swap. (b) The next process on the member's data directory, after the swap. | (b). With (a), refusing clients is not enough, since a middle member that refuses them still forwards entries. The members can also change between the replies and the swap. (b) needs no message, and also covers a member that crashed and was restarted. The swap compares the map from which the awaited members were taken. |
| How is etcd replaced? | (a) A suspended generation, several writes, and a wait until no manager's port answers. (b) One transaction. | (b). (a) needed address probes, and left the managers suspended if the command died. The tables do not fit a transaction, so the driver writes them before it opens the cluster. |
| Who drives? | (a) A leader with a lease. (b) All managers. | (b). Loading a part twice changes nothing, and the plan is a pure function of the servers' listings, so the managers mostly agree. |
| Who loads? | (a) Each server, the rows of its own new ranges. (b) Each server, whole files, through the chains. | (b). It works with any number of ranges and with files on the servers' own disks, and keeps the failover of ordinary requests. Its cost is one more network hop per row. |
| What about a gathered checkpoint? | (a) Refuse it. (b) The command is one more holder, of last resort. | (b). The earlier releases document that procedure, and the command uses the servers' class unchanged. |
| How large is the new cluster? | (a) The managers' `servers`. (b) The servers that run. | (b) if enough run. A cluster is resized without editing that key, and after a lost range the restore would wait for servers that are gone. |

## Wrong guesses

- Without the wait for the managers, one that has not noticed the new generation gives a restarted server the old map. That server then starts
  again, perhaps after the new map has listed it. The successor therefore refuses the generation that it has left. For servers that an
  operator starts at that instant, the driver starts the restore again if a range is lost, at most twice.
- The request was first to be active if its generation matched the map's. Generations are seconds, so two commands could mix their tables.
  The map's origin now has the request's random id.
- Letting the managers perform the swap would survive the command's death one step earlier. But an etcd backup from that instant would
  then replace a healthy cluster whenever it was restored.
- A command that waited for acknowledgements, and was paused, later replaced the cluster of a second restore that workers had trained.
  An older reproduction script found it. The command now fails if the restore id in etcd has changed since its start.
- The files of the replaced cluster first stayed, as before. But a server's memory is bounded by the disk space for its save, and each restore
  with disk durability added a set. They are now removed when the restore has finished.
- The memory check first counted only ids and values, and `--servers` was trusted. An independent, model-run check of operations lost a running model to
  each. The check now uses the servers' own layout with its index, and a running cluster is replaced only once the requested servers run.
- The same check found two more. The command preferred its own machine's manifest, which was stale after a path had been reused; it now refuses if a
  server or the catalog has another. And of two simultaneous commands, the loser could overwrite the winner's request; that write is now conditional on the generation.

## Limits

- A copy of a running server's data directory looks like its successor.
- Nothing lists the servers that were added after the checkpoint if etcd is wiped too. Only a lease would stop them, and a lease stops training in every outage of the managers.
