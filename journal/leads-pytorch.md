# Leads on the PyTorch connector

Model-run checks left these without a script. A file name is the journal entry with the cause and the test. Those on the other clients are in
leads-tools-and-clients.md.

| Lead | Outcome | Evidence |
|---|---|---|
| A failed `push_async` counts as applied after a restart | Fixed | `test_failed_asynchronous_push_is_made_again`, bugs/56-pushes-in-flight.md |
| A checkpoint has a job's first save but not its pretrained load | Ruled out by reading | Every rank runs its deferred writes and a `sync` before the save (`Job._save_snapshot`), so every range has applied the load by then. |
| Ranks with different seeds or datasets | Fixed for seeds, lengths and batching | bugs/different-batches-of-ranks.md. The items of datasets of equal length are not compared. |
| The hidden anonymous session expires beyond 4,096 workers | Ruled out by reading | Only a push notices an expiry (`SessionTable::check_fragment`), and the hidden session of a named worker only reads. An anonymous worker's own session expires with it. For idle sessions see bugs/idle-anonymous-worker-expires.md. |
| `torch.tensor(p)` of a `Dense` parameter is one step old | Fixed | `test_tensor_constructor_reads_a_dense_parameter_after_its_step` |
| `nn.init` of a layer that was added to a trained `Dense` | Fixed | `test_initialization_reaches_a_layer_that_was_added_to_a_trained_dense` |
| `optimizer.state.clear()` keeps the servers' state; a deep copy of an optimizer | Refused, with an alternative | `test_clearing_or_copying_the_optimizer_is_refused` |
| The entries of a `Dense` state detach at the next pull | Fixed while the values are current | `test_write_to_the_data_of_a_state_takes_effect`. After a step or another worker's push they are a copy, as docs/resuming.md says. |
| Under DDP a write leaves other ranks' prefetches stale | Fixed | `test_write_invalidates_the_prefetch_of_every_rank` |
| `flatten_optimizer_state_dict` fails without an alternative | Refused, with an alternative | `test_flattened_optimizer_state_is_refused` |
| Ranks write different values or masks to the same rows | Reproduced, and refused for `weight` | bugs/different-writes-of-ranks.md |
| Only rank 0 writes to a `weight` under DDP | Fails, and changes no row | With two Gloo ranks, both raised at once if rank 1 began a backward pass, and after the group's timeout if it waited in a barrier. |
| A write to the `.data` of a `Dense` state's entry has no conflict check | Not changed | It cannot be told from a write to another alias of the parameter, and is one with `torch.nn`. Like those, it is an assignment of the changed elements. |
| A refused load has overwritten earlier modules; a student loads its teacher in a restarted worker | Fixed | bugs/load-erases-writes.md |
| Ctrl-C in the pull after a step of a `Dense` | Fixed | bugs/interrupted-dense.md |
| A second `resume` clears the gradients of other models | Fixed | bugs/stages-and-epochs-repeated.md |
| A restart after `drop_table`; a retry of a timed-out `mul_`; a second client in a job; `unsqueeze_` of a gradient | Reproduced, and refused | bugs/silent-skips-and-repeats.md |
| A buffer's increment is counted twice after Ctrl-C | Not reproduced | After 4,796 random interrupts of a forward pass and `sync()`, the stored counter never exceeded the executed increments. A job counts the batch that was interrupted before its push again, as docs/pytorch.md says. |
| Under DDP, a rank that omits `step()` makes another's read time out | As documented | The error names the cause, and no row changes: `test_read_reports_a_rank_that_has_omitted_its_step`. |
| `close()` in a handler of `atexit` | No push or write was lost; a `ClosedError` is fixed | It was raised if the handler ran after the finalizers: `test_close_succeeds_in_an_exit_handler_that_follows_the_finalizer`. As in a `finally` clause, an explicit `close()` sends a pending initialization even after an exception. |
