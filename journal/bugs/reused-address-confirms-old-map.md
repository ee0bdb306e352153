# Reused addresses let an old image of etcd serve old rows

- **Found by** a model's reading of the code, and then reproduced with real processes.
- **Symptom.** One of three unnamed servers stopped, and the others trained on and stopped. The managers returned to older disk images, and new servers got the addresses
  of the last two. The first server's old rows were served, although the other two directories were intact.
- **Cause.** The recovery of the map does not wait for servers that have returned empty under their names, and the default name is the address.
- **Fix.** As [in a rebuild](stopped-server-returns-empty.md), only an explicit name counts, or else the same data directory.
- **Cost.** After a restart of most etcd members, an unnamed server that returns on a new or old directory needs `remove --accept-data-loss`. The simulator's operator now does
  that, and the scenarios that rely on such a return name their servers.
- **Test.** `test_old_etcd_image_waits_for_servers_whose_addresses_others_have_taken`.
