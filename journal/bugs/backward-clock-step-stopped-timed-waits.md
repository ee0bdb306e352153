# A backward step of the wall clock stopped checkpoints and restores

- **Found by** an independent, model-run check of the assumptions about outside systems.
- **Symptom.** After the clock stepped back by an hour, the managers took no checkpoint and finished no restore for that hour.
- **Cause.** The binary is built for glibc 2.28, which lacks `pthread_cond_clockwait`. `std::condition_variable` then turns each deadline into one on `CLOCK_REALTIME`.
- **Fix.** Every timed wait uses `SteadyCondition`, on `CLOCK_MONOTONIC`: the polling threads, the publisher, the client's timeouts, the log's flush and the monitor of etcd's restarts.
- **Test.** `test_checkpoints_and_restores_continue_after_a_backward_step`.
- **Cost.** None expected: the same futex calls, on another clock. Not timed.
