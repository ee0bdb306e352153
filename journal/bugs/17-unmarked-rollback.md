# A rollback of etcd that nothing marked served old rows

**Found by** the simulator, and an independent, model-run check of recovery.

**Symptom.** After the managers' disk images, or the files of an external etcd, were restored, two stale servers served step 10 of
20. In the simulator two maps had one version (seeds 4233237344 and 4233432953 on 03eaec3), and replicas diverged (4234221219).

**Cause.** 0.2.0 did not confirm the map after a restart of etcd. The first fix did, but let one machine be missing. That machine may
have continued with servers that the old map does not list. Two recoveries could also each hear another witness.

**Fix.** Every server from which a later epoch of a range must start confirms the map. Only two kinds may be missing: spares, if all
those servers confirmed in their own processes, and machines that have returned without data, for which waiting reveals nothing.

**Cost.** If a server of a range stays down after most etcd members have restarted, an operator must run the `remove` command that
`status` prints. No smaller quorum is safe: see [configuration-store.md](../configuration-store.md#disk-images).

**Tests.** `StoreRestart.OneSilentMemberMayHaveContinuedWithServersThatTheOldMapDoesNotList`. Random seeds no longer exclude this case.

A check that searched the managers' logs once reported a map version as issued twice. It had matched the warning with which a manager
adopts a lost map from a server. In the full logs of a later run, the first version issued after the rollback was 2,000,000,001.
