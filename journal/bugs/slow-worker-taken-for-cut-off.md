# A worker on a slow link was taken for one that is cut off

- **Found by** an independent, model-run check of the fix for workers that are cut off from one range.
- **Symptom.** At 25 Mbit/s, a push of 62 MB never completed while another worker called `sync()`. Before that fix it took 23 s.
- **Cause.** The worker reported a cut after 4 s without a commit if a range had not answered a probe. Its probes queue behind its own fragments, so the recovery dropped the push again and again.
- **Fix.** Each staged fragment counts as progress.
- **Test.** `test_push_on_a_slow_link_completes_while_another_worker_syncs`, in the large tests.
