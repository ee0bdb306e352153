# A dead process kept the map unconfirmed for a minute

- **Found by** reading the code, and then by the simulator: seeds 34023480 and 50028766 on bbd3fbb.
- **Symptom.** After a restart of etcd, the managers waited for a server that had returned empty under its name.
- **Cause.** In between, another process had started on the old data directory, and lost power before it confirmed the map. The managers
  expected its confirmation until they forgot it, 60 s later.
- **Fix.** Such a process no longer counts once the empty one is heard 1 s after it.
- **Cost.** None. If it is merely silent, a second machine has its name, which is the same undetectable case as for the witness itself.
- **Test.** `StoreRestart.AProcessThatLostPowerBeforeItConfirmedDoesNotHideAnEmptyReturn`.
