# One numbering of a batch's pushes, which repeats their failures

## Problem

A repeated batch skips its pushes by offset, so it must number them as its earlier run did. C++ leases and Python windows each had their own numbering, and disagreed about a refused push:
C++ gave it no offset, and Python gave its offset to a next push with the same rows. Neither rule can be right. After a refusal of A, these programs send the same pushes, A and X:

| Program | Repeat, in which A is skipped and so not refused | Right offset of its second push |
|---|---|---|
| Skips A, and goes on to X | A, X | That of X |
| Replaces A by X, and goes on to B | A, B | The one after X |

## Options

Only the last was built.

| Option | Objection |
|---|---|
| Guess by the rows, and check `max_gradient_norm` in the repeat (the earlier rule) | Wrong for dense tensors, and for a handler that pushes other rows, unless the refusal recurs |
| Take a push inside `except` for a replacement | A retry loop pushes outside the handler |
| Refuse a second push to the same rows | It ends a working program at its first NaN |
| Repeat failures, but let a retry with equal data keep its offset | In a shared session only some ranks have equal data. The others would raise alone, and push once more than those. |
| Every push takes an offset, the position stores which have failed, and the repeat raises for those | Chosen. The program takes its earlier path, and nothing is inferred. |

`BatchPushes` in `src/queue` does this for C++ leases, Python queues and jobs. An asynchronous failure is repeated asynchronously, by the future, a flush or the next push.
A queue stores the failures in further rows beside the position, and a job in the rest of the rank's row. Release 0.4.0 ignores both, so the formats keep their versions.

## Cost and limits

- A push without an earlier failure sends nothing more. Python no longer copies its ids, or scans its values for NaN. The takeover of a begun shard takes one more pull.
- A batch that has retried a push 100 times receives 100 errors when it is repeated. A handler that pushes and then exits does so in every repeat.
- A batch may continue after 64 separate runs of failures. The next push raises.
- NaN in a push that was applied the first time still raises, because local layers would train on it. A further push of that batch then raises too.
- Open: release 0.4.0 gives a replacement the offset of the refused push. If it takes over such a batch from a newer worker, it skips a later push that was not applied, and in the other direction the repeat raises.
  An independent, model-run check of the fixes found that. It has no test.

## Tests

`GeneratedLoopTest` and `test_generated_loops_with_faults_apply_each_acknowledged_push_once` mix explicit and default steps, asynchronous, refused, timed-out and interrupted pushes, `break`, prefetches and a rollback.
All pushes of a batch have the same row, and a refusal need not recur. The Python one found that the future of a timed-out push did not follow a rollback.
