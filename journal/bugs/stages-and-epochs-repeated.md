# A restart mishandled the code between stages and epochs

**Found by.** An independent, model-run check of the clients. The last row, a regression of da06b46, was a lead from reading.

| Symptom | Cause | Fix |
|---|---|---|
| After a stage that ends with `break`, the repeated `nn.init` erased the next stage's batches | Only a complete epoch recorded a later stage, and only the phase of a module made its writes void | Each save arms the record. While a program repeats code that training has followed, the client skips writes to the job's tables. |
| With two jobs resumed together, the local layers lost the second one's batches | The first job loaded its state last | A job loads again if another has loaded any of its objects |
| A job that evaluates and writes between epochs raised `ConflictError` at every restart | After a forward pass, the repeated write was ambiguous | It is ignored. The first version did so silently; now the error follows if the program does not go on to the saved epoch. |
| After a push of metrics, a second job's restart dropped the write that follows its epoch | The first job was taken for a later stage | A job of the same worker with a lower step is an earlier one |
| With epochs from 1, only the first start refused a loop that reads ahead | The refused start had saved, so the next was not new | The check applies until the job has pushed |
| A second `resume` cleared the gradients of another model | It cleared those of the whole client | A parameter records the job whose batch gave it its gradient |

**Cost.** A resumed epoch takes one more `sync` and three pulls.

**Tests.** `tests/python/test_job_progress.py`, from `test_second_resume_keeps_the_gradients_of_another_model` on.
