# `status` showed an empty cluster although a manager had the map

- **Found by** tests that read the cluster id just after a start, and now and then got 0.
- **Cause.** `status` asked another manager only if the first had not read etcd. One that read it just before the first map was
  stored answered with version 0, until a heartbeat or its next read. A manager without etcd made `status` print "Starting".
- **Fix.** After an answer without a map, every command asks all managers, and takes the first map. Without any, `status`, `drain`
  and `remove` say that no manager knows the map.
- **Cost.** While no manager has a map and one is down, each such call takes 1 s.
- **Related.** An independent, model-run check of the tools saw "Healthy" while a dead spare kept the managers from confirming the map,
  so that no worker could connect. An unconfirmed map now counts as not healthy.
- **Tests.** `tests/cluster/test_status_sources.py`.
