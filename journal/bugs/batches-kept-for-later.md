# A crash lost the batches that a loop had kept for later

- **Found by** an independent, model-run check of the clients.
- **Symptom.** A loop body that trained each batch one iteration late lost one at each crash. After `list(queue.iterate_batches(...))` and a kill, 5 of 30 batches were trained, and the queue was finished.
- **Cause.** The guard against reading ahead read the caller's bytecode, and exempted a `for` statement over the iterator itself. It also ended with the loop.
- **Fix.** That inference is deleted, so every loop makes its first push in its first batch, as a job already required. If a loop ends without any pull or push in its process, the client's next push outside a batch raises.
  Both programs are therefore refused in their first run, without a fault. An evaluation pulls, and may be followed by pushes.
- **Tests.** `test_batches_that_a_program_keeps_for_later_survive_its_failure`, `test_training_on_a_list_of_all_batches_is_refused`.
- **Cost.** A loop that skips its first batch must call `client.push({})` for it. Until its first push, a loop holds up to 16 exhausted shards. The refusal after `list()` comes when the shards are completed, so the queue must be filled again.
- **Still open.** A loop that pushes in its first batch and keeps a later one makes the calls of a loop that skips a batch, which is ordinary. It has the expected failure. So does a loop that pulls, and pushes only after its end.
- **Rejected, by argument.** Raising from `__length_hint__` would refuse `list()` before it takes a batch, but also an evaluation of that list, and progress bars that ask for the hint.
