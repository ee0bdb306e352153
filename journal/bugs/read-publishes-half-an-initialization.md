# A read of the weight left new rows with half an initialization

- **Found by** an independent, model-run check of the clients.
- **Symptom.** After `nn.init.uniform_(w); w.data = F.normalize(w.data)`, rows were not normalized if the table had grown, or if a kill had interrupted the first start's assignments.
- **Cause.** If the table had other stored rows, a read published the draft. The second write then took those rows for initialized.
- **Fix.** A read combines the draft with the stored rows. A copy still publishes it, so until the first forward pass, the rows that the module has assigned count as untrained while all are unchanged.
- **Cost.** Each such read flushes the client and lists the stored ids. A module keeps 8 bytes per row that it has initialized.
- **Test.** `test_initialization_that_reads_the_weight_is_completed_in_new_rows`.
