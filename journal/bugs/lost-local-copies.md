# Replacements and a lost chain took all copies of a checkpoint

**Found by** independent, model-run checks of the guards and of the documented limits.

**Symptom.** Three servers were replaced one at a time, each after `settled`, and the listed checkpoint was gone. After the loss of three of six disks no checkpoint
was restorable. After a change to `"shared"`, a drain ignored the local checkpoints.

**Cause.** Nothing replaced a lost copy, a range's copies were on exactly its members, and the handover tested the current setting.

**Fix.** `CopyRepair` lists each local checkpoint on all servers, and has them download what is missing: up to four copies of a new one, and three once a holder
is absent, so that a restart copies nothing. `settled` waits for it after a change of the servers. The handover decides by each entry's holders.

Three copies with one outside the chain would cost no space, but some other range then has its three on the lost disks. Only a fourth covers every three disks.

**Tests.** `cluster/test_checkpoint_copies.py`. `test_drain_waits_for_a_paused_server_only_if_it_has_a_last_copy` now deletes the new copies, to have a last one.

**Cost.** With more than three servers and local storage, a third more disk space and writes per checkpoint, and one transfer of the model (calculated, not
measured under load). A download is skipped unless space for three more checkpoints remains. A file that a crash has left partial counts as a copy until a drain reads it.
