# Leads about servers that led to no change

| Lead | Outcome |
|---|---|
| A hung `statvfs` blocks the event loop, and gets a server evicted | Ruled out. It runs on a file thread. With both calls of a server hung for 10 s, three workers completed 9,800 steps each, and nobody was evicted. The `fstatvfs` after a sync counts as part of that sync, so there a hang is a hung disk. |
| `create_table` could return after two servers have stored the table, while a third is cut off from the managers | Not done. docs/guarantees.md promises three copies. [The stall has another fix](bugs/creation-waits-for-unheard-server.md). |
| `create_table` could return after two servers have stored the table, while a third is cut off from the managers | Not done. docs/guarantees.md promises three copies, so the stall remains a known issue. |
| `has_files_up_to_stop` trusts `min_rebuilt_index`, a lower bound | Read, but not reproduced. The bound is too low only if the managers miss a server's last heartbeats and yet hear its stop. Old rows then also need an epoch of two disks, an old directory on one, and a new server at the other's address. A stop that is not heard at all counts as a crash, for which docs/guarantees.md states that limit. |
