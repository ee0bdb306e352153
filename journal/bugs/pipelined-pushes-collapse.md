# Pipelined large pushes completed nothing on full links

**Found by** independent, model-run checks of the limits and of the core.

**Symptom.** 32 trainers with 8 pending pushes of 7.5 MB completed no push in 70 s on links of 1 Gbit/s, which carry 1,473. One server received 8.3 GB meanwhile.

**Cause.** Each pending push had its own window, and together they overflowed the head's queue. The head read each fragment and refused it, and the client sent it again within a second.
Those retries took the links from the chains, whose entries the heads were waiting for.

**Fix.** A session has one `SendWindow` per range, which serves the oldest push first and halves at each refusal. A head whose queue is full keeps the header of a fragment, and sends its `RETRY`
only once it has space. The same run completes 1,335 pushes. See [flow control](../flow-control.md).

**Tests.** `PushPipelineTest.PushesShareTheWindowOfARangeAndEachRefusalHalvesIt`, `PushPipelineTest.RepeatsNoFragmentThatWaitsAtItsHeadAndOrdersTheNextPush` and
`Overload.PipelinedPushesStayWithinTheAccountAndAreRarelyRepeated`.
