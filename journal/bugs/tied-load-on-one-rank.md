# Under DDP, a load of tied weights on one rank failed

- **Found by** an independent, model-run check of the clients.
- **Symptom.** If a `Linear` shared an embedding's weight, `load_state_dict()` on rank 0 alone ended with a Gloo error.
- **Cause.** That layer loads with `copy_`, which counted as a collective write.
- **Fix.** It is an ordinary load if the state has several entries for the weight, and all are equal. Different entries stay collective, because a slow rank would briefly restore the first.
- **Cost.** One comparison of the entries. Each loading rank compares the rows a second time.
- **Test.** `test_load_of_tied_weights_is_not_collective`.
