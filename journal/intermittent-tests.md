# Tests that fail now and then

## The problem

The suite has about 2,250 Python tests, several hundred of them on real clusters. Three complete CI runs in a row failed, each on one or two tests that
had passed before, and never the same ones. A test that fails in 5% of its runs passes its author's few runs, and twenty such tests fail most CI runs.

## Options

| Option | Verdict |
|---|---|
| Rerun a failed test | Rejected. Several of these failures were bugs of the product, and a rerun would have hidden them. |
| Longer failure timeouts in tests | Rejected. The tests would no longer run the defaults. |
| Repeat each new test 20 times | Kept, but it finds a 5% race only two times in three. |
| Run the whole suite in a loop beside the builds | Kept. The load widens the races: one test failed in two of three loaded runs, and in no quiet one. |
| Read the tests for the known kinds of race | Kept, as an independent, model-run review. |

## The kinds of race

| Kind | Example | Rule |
|---|---|---|
| The state before an action already satisfies the wait | A server applies a push after `flush()` returns, so "memory is low" held before the push too. It failed 8 of 60 runs. | First wait for a sign that the action has happened. |
| The test asks for more than the product promises | Stalled drains had to end together, but one stop starts a repair, which extends the others. | Assert the documented rule, and test its timing without a clock (`MoveProgress`). |
| A fault arrives before a background task ends | [A pair crashed before its snapshots](bugs/pair-crashes-before-its-snapshots.md). | Show the state in `status`, where an operator needs it too, and wait for it. |
| `status` asks a manager that is one map behind | An assertion right after a command. | Wait for the status instead of reading it once. |
| Signals to several servers are not simultaneous | A map falls between two stops. | Hold the managers until all have arrived. |

## What was a bug of the product

A large pull of narrow rows [stalled a server](bugs/narrow-pull-evicts-server.md). And a fix for a false warning tested whether a directory existed *after*
listing it had failed. Another server could create it in between, which failed about one checkpoint in forty on shared storage, and six tests of the next
complete run. The error code of the listing alone now decides that a directory is absent.

## Wrong guesses

The first repair of the drain test filled the servers further, so that no repair would fit. The managers then refused the drains at once, since
they accept one only if some replica can move. Counting only idle time towards a drain's timeout was also considered: the gaps between the hundreds of copies of
a large drain would have added up to it.

## A deadlock in PyTorch 2.6

`test_client_releases_the_store_of_a_destroyed_group` hung once on 2.6. The destructor of a Gloo group joins its threads while it holds the GIL, for which one of them waits.
A loop that creates and destroys groups around plain `torch.nn` modules hangs in the same way. Any rank destroys its group when it ends, so CI runs `test_torch_distributed.py` only on the pinned release.

## Saturated links, and the advice of `status`

`test_saturated_links_evict_no_server` failed when a server got no CPU for 106 ms, as its 120 workers began. The nodes shared one scheduling group with all of pytest. They now
have their own sessions and a higher priority; the load, the timeouts and the assertion are unchanged.

`test_removal_that_status_advises_keeps_the_one_intact_directory` read the first advice, which names one or all three servers while the managers learn of the restarts. It now waits for the advice that names the two erased ones.
Removing all three kept every push too.

`test_restore_refuses_while_a_firewall_resets_the_connections_to_the_servers` expected the names of all three servers. One that is evicted 100 ms before the others has left its chains, so the refusal
rightly omits it. The test now takes the last members from the managers' logs.
