# Large pushes filled disks of the documented size

**Found by** an independent, model-run stress check.

**Symptom.** Twelve workers pushed one tensor at once, with disk durability or to a range with two servers. The disks filled, and the
range stayed down even after the workers had gone.

**Cause.** Pushes were admitted whatever the free space. A staged fragment is in the current file and in the next snapshot, and
entries could arrive faster than a snapshot was written. On a full disk nothing can be committed, aborted or compacted.

**Fix.** Pushes leave room for the next snapshot (`DiskBudget`). Each member derives a limit from its free space and reports it upstream.

- Beyond the limit, the head admits one large push at a time, in an order on which all heads agree (`DiskAdmission`). The others get `RETRY`.
- A file is compacted early when space is short, and pushes wait for a snapshot that barely fits.
- Dropped tables no longer count as part of a file's snapshot, so an idle range is compacted after a large drop. Its files used to stay.

Refusing the pushes with an error would have been simpler, but would end a training job whenever one of three servers pauses.

**Cost.** One `fstatvfs` per sync. Pushes are throttled once those in flight take an eighth to a sixteenth of the spare disk space. Each
then waits for its client's backoff: on a loaded machine, 32 workers with pushes of 2 MiB made four pushes a second on disks of 106 MiB.
A worker that pauses in a large push then holds up the other large pushes until it is recovered, after 5 s.

**Regressions.** An independent, model-run check found that a worker whose sequence was ahead starved, and that 32 workers with pushes of
4 MiB made 104 pushes in 14 s, against 1,164 before the fix. A crash during large pushes also still filled the disks.
[A later fix](disk-admission-starves.md) replaced the order and the refusals.

**Not covered.** The budget ignores joiner logs. A disk that is full for another reason still stalls its ranges until there is space.

**Tests.** `cluster/test_small_disks.py` and `DiskAdmissionTest`.
