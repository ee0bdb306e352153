# Idle connections without the secret kept workers out

**Found by** an independent, model-run check of the guards. With 3,500 silent connections to each server, `connect` timed out after 40 s.

**Cause.** A listener refused workers once three quarters of its 4,096 handshake slots were taken, and counted peers that had proven nothing.

**Fix.** Only handshakes that are authenticated, or that wait for the acceptor's own thread, count towards that refusal. If all slots are taken, the oldest handshake
that awaits its proof yields its slot, once it is 250 ms old. Without that age, a burst of real workers on busy machines would evict itself. The slots take at most a quarter of the descriptors.

A listener thus works off 16,000 idle connections a second (calculated). A faster flood competes with workers for the kernel's backlog.

The hello cannot authenticate a peer earlier: its `path_digest` depends on the secret, but the acceptor sends the same value first.

**Test.** `ListenerTest.IdleConnectionsWithoutTheSecretKeepNoWorkerOut`.
