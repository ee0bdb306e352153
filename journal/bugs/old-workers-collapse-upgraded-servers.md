# Pipelining workers of 0.4.0 collapsed upgraded servers, and hundreds exceeded the ceiling

**Found by** an independent, model-run check of the changes since 0.4.0. The collapse was a regression.

**Symptom.** 16 workers of 0.4.0 with 16 pending pushes of 1.7 MB completed about 80 a second on servers of 0.4.0, and 4 on upgraded ones. 300 such workers with one push each took servers with a ceiling of 456 MB to 600 MiB.

**Cause.** Such a client has no window, and repeats a refused fragment within 300 ms. The heads refused all pipelined fragments beyond their share, so the retries filled the links. A worker's oldest push was never refused, because its small fragments have no start time to order them by.

**Fix.** `UnorderedFragmentQueue` keeps the header of a pipelined fragment, and asks for the payload once, with `kApplying`. A report of a backlog, which that client understands, stops its duplicates.
The oldest pushes have a limit, beyond which they enter the ordered queue with their arrival time, rounded to 2 s. See [the design](../queue-bypass.md).

**Result.** Single runs on a busy machine: 65 pushes a second at 313 to 402 MiB, where servers of 0.4.0 take 705 MiB. With half of the workers upgraded, 73. The 300 workers peak at 416 MiB.

**Tests.** `UnorderedFragmentQueueTest`, with two seeded bugs. The runs with real clients of 0.4.0 are no part of the tests.

**Cost.** Under overload, a pipelined payload crosses the link twice. Hundreds of such workers are now slow instead of fatal: the 300 complete 35 pushes a second instead of 150, with stalls of seconds.
200 pipelining workers whose pushes have both small and large fragments completed almost none in a minute.

**Open.** An independent, model-run check of the fixes paused four servers in turn under 20 pipelining workers of 0.4.0. From the sixth pause on they held 500 to 538 MiB, and 725 MiB with random faults,
against a ceiling of 447 MiB and 364 MiB with new workers. The cause is unknown. `UnorderedFragmentQueue::submit_fragment` lacks the guard of `is_bypass_open` against one more bypass per epoch.
