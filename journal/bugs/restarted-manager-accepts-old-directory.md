# A restarted manager accepted a directory that the others knew to be old

- **Found by** an independent, model-run check of replication.
- **Symptom.** The last two members of a range ended, and one of three managers restarted. One server returned empty and the other with a backup. The cluster
  was healthy, without 10 of 20 acknowledged pushes, with either durability.
- **Cause.** The last index that the members had applied was only in the memory of the managers that had heard it, and any manager may write the next map.
- **Fix.** While a range has no available member, the map holds that index as `min_rebuilt_index`, so it also outlasts a restart of all managers.
  It only refuses files. A manager may have stopped hearing the members early, so it never replaces the wait for an absent directory.
- **Cost.** Eight bytes per range in format version 3, and a further map or two when a range loses its last member. A restart of the managers no longer makes
  them accept old files.
- **Not covered.** No index is stored if the managers fail together with the servers.
- **Test.** `SyncedEpoch.RestartedManagersRefuseAnOldDirectoryBesideAnEmptyOne`.
