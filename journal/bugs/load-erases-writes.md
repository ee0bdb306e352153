# A load erased writes, another table's training, or half a model

**Found by.** Independent, model-run checks of the clients. The last two rows were leads from reading.

| Symptom | Cause | Fix |
|---|---|---|
| A load erased another worker's write to `weight`, or a closed anonymous worker's `assign`, without `ConflictError` | Neither advances a step that the loader can list | Each range records the sequence numbers of each table's latest assigning workers, and a state saves them |
| `student.load_state_dict(teacher.state_dict())` in a restarted worker erased the student's training | The new state's steps covered all workers, although it had none of the student's pushes | A state names its tables, and ranges record named trainers too. For another table, all its trainers count as later. |
| A refused load had overwritten the earlier modules, or the state of earlier tables | Each module checked only itself | The outermost module checks all entries first |

A state of unknown age ignores assignments. Otherwise pretrained weights could not replace imported ones, nor an earlier process's load.

**Cost.** Three more pairs of records per range and table, of 48 bytes each, and a lookup per applied section of a named worker's push. They use
the existing field of `RangeSnapshot`, with the top bit of the table id for assignments, so the format is unchanged. A checkpoint omits them. A load makes its
checks twice, and a save one more listing. `chainps.torch` wraps `Module._load_from_state_dict`.

**Tests.** `tests/python/test_torch_writes.py`, from `test_load_does_not_erase_the_write_of_another_worker` to `test_refused_load_changes_no_table`, and
`test_refused_load_changes_no_local_layer`; `AnonymousPushesTest.*`.
