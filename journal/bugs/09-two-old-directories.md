# Two old directories rolled a range back

**Found by** independent, model-run checks of the docs and of recovery.

**Symptom.** With disk durability, two directories that were old or damaged at their ends agreed on an old state. The range served it,
and the current third disk was overwritten when it started.

**Cause.** Any two disks were a quorum.

**Fix.** The applied index in each server's last heartbeat is a lower bound outside the disks. A rebuild skips an absent disk only if
its files reach that bound. A manager that has restarted has no bound, and waits for every disk. Files that are known to be behind
are not used even if no disk is absent, unless joiner logs may complete them or an operator accepts the loss.

**Cost.** If the managers restart while a disk stays away, its ranges wait for `chainps remove --accept-data-loss`.

**What remains.** The bound is up to one heartbeat old, or older if a manager was cut off. Two disks that lacked only later entries still decided, until a [later fix](unverified-disks-decide.md).

**Tests.** `OldDisk.TwoOfThemWaitForTheThirdWhetherOrNotTheManagersRestart` and
`RebuildFromFiles.TwoDisksDecideOnlyIfTheyReachTheLastIndexThatTheManagerHeard`.
