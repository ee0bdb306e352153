# After a power loss, pipelining workers completed almost nothing for 25 s

**Found by** a model-run load test of the [flow control](../flow-control.md).

**Symptom.** 320 workers with 16 pending pushes of 3.4 MB saturate six nearly full servers. After one loses power, almost no push completes for 25 s. Without a fault, 59 to 77% of the links' capacity completes.

**Cause.** During the stall each survivor's link was full inbound and a third full outbound, so it carried the clients' payloads and not the chains' entries. Three things sent them:

- A full queue discards a payload only after it has crossed the link. Every payload therefore crossed twice, which caps the throughput at 75%, and once more in each new epoch. A repair has two or more per range.
- A new session's window was its maximum, so the 320 workers began with up to 10 GB, or 13 s of the links. TCP gave each of their connections as much as a chain link.
- The heads disagreed about the order. A push got its start time when one range's window had space, and reached the others up to a whole queueing delay later. A head also admitted a younger push while the payload of an older one was on its way. Each disagreement cost an abort.

**Fix.** [Announcements](../fragment-announcements.md): under overload a client sends only headers, and a payload once its head has reserved space.

**Tests.** `SaturatedLinks.PipeliningWorkersUseTheCapacityBeforeAndAfterAPowerLoss`, for which the simulator got a limit on a host's bandwidth, and four tests in `PushPipelineTest` and `DiskAdmissionTest`.

**Cost.** One more round trip per fragment while a queue is full, and up to three more in a session's first large push.
