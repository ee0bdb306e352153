# Leads about servers that led to no change

| Lead | Outcome |
|---|---|
| A hung `statvfs` blocks the event loop, and gets a server evicted | Ruled out. It runs on a file thread. With both calls of a server hung for 10 s, three workers completed 9,800 steps each, and nobody was evicted. The `fstatvfs` after a sync counts as part of that sync, so there a hang is a hung disk. |
| `create_table` could return after two servers have stored the table, while a third is cut off from the managers | Not done. docs/guarantees.md promises three copies. [The stall has another fix](bug-creation-waits-for-unheard-server.md). |
