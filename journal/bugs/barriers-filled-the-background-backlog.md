# Barriers alone filled the backlog of a background snapshot

**Found by** the simulator, seed 8200003244. A head refused all pushes for 60 s, while a `sync()` appended 100 barriers per second.

**Cause**, from reading the code. The limit of the backlog is a multiple of the snapshot's step. The simulator's step of 1 byte made it smaller than one entry, and no limit holds barriers back.
Real servers have a step of 1 MiB.

**Fix.** The limit is at least 4 KiB. The seed passes, but the change also alters its schedule, and there is no test of its own. It costs real servers nothing.
