# Workers on a slow link blocked every other worker's push

**Found by** an independent, model-run check of the changes since 0.4.0. It was a regression.

**Symptom.** 32 workers pushed 12 MB each over one link of 200 Mbit/s to nearly full servers. Another worker's push of 1 MB waited over 40 s, against 3 to 6 s with 0.4.0. Beside 200 workers with small pushes, a small one waited 2.3 s against 0.1 s.

**Cause.** The heads admit pushes by age, and the pushes of the slow workers are older for as long as their link needs to carry them all.

**Fix.** While payloads arrive late or staged pushes stall, the oldest push of each other worker [bypasses the queue](../queue-bypass.md). That needs no manager.

**Result.** The longest call took 0.22 s, and 0.02 s beside the 200, in one run each on a busy machine.

**Test.** `SaturatedLinks.WorkersOnSlowLinksDelayNoOtherWorkersPush`, with a seeded bug.

**Cost.** A range can hold one more share of pending pushes. A push that needs over half of that share, and over 256 KiB, still waits in order, and so do all during a repair. The slow workers complete under half of what their link could carry.
