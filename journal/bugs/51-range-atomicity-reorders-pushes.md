# Pushes with range atomicity were applied out of order

- **Found by** an independent, model-run check of the clients.
- **Symptom.** With `Atomicity::kRange`, an assignment erased a later push. `list_workers` gave such a worker an old step.
- **Cause.** Ranges apply these fragments on arrival, and a refusal, a retry or merging let one overtake another. The listing read
  only commits, which arrive with the worker's next request.
- **Fix.** Such a client has one push in flight. A range cannot order them itself, because it does not know which earlier pushes touch
  it. The listing includes the steps of fragments that were applied on arrival.
- **Cost.** With `kRange`, at most one push per round trip. The default atomicity is unaffected.
- **Tests.** `StepTest.RangeAtomicityAppliesPipelinedPushesInStepOrder`, `StepTest.ListsTheLastStepOfAWorkerWithRangeAtomicity`.
