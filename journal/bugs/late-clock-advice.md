# A new client ignored the head's clock advice

- **Found by** `Session.NewClientsStarveNoWorkerWhoseClockIsAhead`, after unrelated changes had shifted the schedule of seed 5.
- **Cause.** The head sends `kLaterPush` for a new client's `FENCE`, and the tail answers that request on another connection. If the answer came first, the client discarded the advice with the finished request, and its first large push overtook older ones.
- **Fix.** The advice needs no pending request. The test is unchanged.
