# What the managers keep in etcd

## Problem

An operator may restore etcd from a snapshot, or lose it, while the servers keep running. Managers that trusted it would
then reissue epochs and owner numbers. They would also give an existing table name a new id, and its workers would
silently read initial values.

## Options

These were weighed by argument; only the chosen ones were built.

- **Compare revisions or values.** A rolled-back etcd reissues revisions, so a revision can match a different record. The
  swap compares values, which doubles the request (18 kB instead of 9 kB for 64 servers).
- **Tables in the map.** Servers would back them up for free, but thousands of definitions would travel to every worker
  in every failover.
- **One catalog record.** Creating n tables writes O(n²) bytes, and etcd's 1.5 MiB request limit caps n.
- **An append-only log in pages of 64 changes** (chosen). A creation is one read and one swap of a bounded record, and a
  table's id is its position in the log. Servers keep a copy of the log and of the highest owner number, and state its
  version in their heartbeats. A new manager answers no client until it has fetched whatever is newer, and proposes no map
  while a server reports a newer one.
- **A watch on the map.** Not needed: the proposer sends a new map to the servers, whose heartbeats announce it to the
  other managers, and a failed swap returns the current record.

## Result

With all three managers and all three etcd members killed and the etcd directories deleted, the restarted managers
continued from the servers' map, repaired a later crash, and a new worker found its table and values.

One window remains. A number or table issued in the last heartbeat interval before a rollback is known only to the
manager that issued it, and is forgotten if that manager dies at the same moment.
