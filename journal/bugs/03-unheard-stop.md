# A stop that the managers did not hear counted as a crash

**Found by** an independent, model-run check of recovery.

**Symptom.** Servers saved their replicas and exited while the managers were cut off, paused or stopped. The last server then
served alone, or the saved model was reported lost. Servers that returned on each other's hosts did the same.

**Cause.** A refused port, or another server at the address, gave a crash verdict however long the server had been unheard.

**Fix.** A stopping server exits only once the map lists its stop, or after 5 s. A verdict whose evidence comes more than 4 s after
the last heartbeat therefore says `may_have_stopped`. Such a server counts as stopped until a manager that saw the crash, or a process
that finds no stop marker in its directory, rules that out.

**Cost.** A stop without managers takes 5 s. After a crash that no manager saw, a last member does not serve alone, and a loss is
reported only once the data directories have returned or an operator has removed the servers.

**Tests.** `UnheardStop.*` in `simulation/scenarios/synced_epoch_test.cc`.
