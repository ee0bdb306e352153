# Overload and repairs exhausted the memory of all servers

**Found by** independent, model-run checks of the limits and of the core.

**Symptom.** In containers of 2 GiB, with rows at 70% of the limit, all servers were killed within seconds of each other, and the model was lost. Four triggers did that:

| Trigger | What grew | Its limit |
|---|---|---|
| 32 workers with 16 pending pushes of 3.4 MB, and no fault | Fragments of up to 64 KiB | 320 MiB per range |
| One power loss under load | Replay logs | All free memory, which was also prefaulted for the new replicas |
| One crash under load | Joiner logs | 2 GiB per thread |
| 64 workers with 8 pending pulls of 16 MB, and no fault | Unread replies | 256 MiB per thread |

**Cause.** Each queue had its own constant, and nothing bounded their sum.

**Fix.** One `MemoryAccount` per server, from which every limit is derived. [Flow control](../flow-control.md) has the design and the costs.

**Regressions.** An independent, model-run check found that clients of 0.4 stalled the new queues, and that pipelining workers on a slow link delayed everyone's small pushes. That page has both fixes.

**Tests.** `Overload.*` in the simulator, whose checker `memory_bound.cc` also runs in a tenth of the random seeds, and `cluster/test_overload_memory.py`.
The seeded bugs `no_memory_account` and `logs_ignore_memory_account` restore the old behaviour.
