# Fewer messages per step

## Problem

Three quarters of the servers' time is the kernel's cost per message. A step sent each range two requests, a push and a
pull. A worker that paused for over 1 ms after its push sent a third, the commit.

## Measurements

capacity.toml with one thread per server, on a 32-core AMD EPYC virtual machine whose other half was compiling. Each row
is one run of 3 s, all with one binary and no violation. Take differences under about 10% as noise.

| Saturated (`step_interval_ms = 50`) | Lone commit | Pairs/s per server | CPU per pair, servers / workers |
|---|---|---|---|
| Push, then pull | None needed | 14,091 | 70 / 60 us |
| `push_pull` | None needed | 18,698 | 55 / 43 us |
| `pull_delay_ms = 20` | A request per range (before) | 10,771 | 94 / 85 us |
| | A message per range, no reply | 11,740 | 81 / 72 us |
| | One relayed notice (kept) | 12,461 | 78 / 67 us |
| | A request after 400 ms, so none | 13,515 | 71 / 60 us |

| 12,500 pairs/s per server | Lone commit | Push p50 / p99 | CPU per pair, servers / workers |
|---|---|---|---|
| Push, then pull (reached 12,238) | None needed | 66 / 226 ms | 78 / 64 us |
| `push_pull` | A request per range (before) | 70 / 160 ms | 79 / 66 us |
| | A message per range, no reply | 2.2 / 5.2 ms | 60 / 55 us |
| | One relayed notice (kept) | 2.8 / 6.5 ms | 60 / 51 us |
| | A request after 400 ms, so none | 5.0 / 55 ms | 63 / 51 us |

The highest 2 s probes that `--find-capacity` sustained were 12,166 pairs/s per core for push then pull, 10,382 with
`pull_delay_ms = 20`, and 15,834 for `push_pull`. A limit of 90 s ended all three searches before their final check, so
these figures are unverified. The only 5 s run that finished, at 12,165, had a p99 of 52 ms.

## push_pull

It gains about 30%, although it halves the messages: it removes the two small ones, and the 8.5 KiB request, its two
forwards and the 8.5 KiB reply remain. With the old commit it gained nothing unless the steps followed without a pause.

The rows must reflect a push that is not yet committed. Only the last of these options was built:

| Option | Consequence |
|---|---|
| Return rows without the push | The worker trains on rows that lack its own last step. |
| Apply on arrival | The push is not atomic. |
| The client applies its gradients to the rows | All optimizers but SGD need their state in the reply. |
| Lock the rows until the commit | Exact, but a hot row admits one push per round trip, and ranges can deadlock. |
| The tail applies the fragment to a copy of the rows | Kept. That function is 0.7% of a profile of the whole run. |

A read never reflects fewer updates than the worker's previous one, but their order can change: after a preview of
`row + own`, the stored row may become `row + other + own`. Only a lock could prevent that, so
[the guarantees](../docs/guarantees.md#push_pull) state it. The simulator's rows encode the order of their updates. Its
checkers accept the fused push as the last element of a read, and hold the rest of the read to the usual rules.

The reads are extra sections of the ordinary fragment, not a new operation. Retries, recovery and copies are therefore
unchanged, and every unusual case has one fallback: an acknowledgement without rows, then an ordinary pull.

## The lone commit

Dropping the reply gives most of the servers' gain. Relaying saves the workers three of four sends, which measured 6-8%
of their CPU in both series; for the servers it is within noise. A long delay is as cheap or up to 9% cheaper, and needs
no code, but hides each push from other workers for a whole step. The notice keeps the delay at 1 ms plus the hops between
heads, which were not timed. Its price is that a notice lost in a failover delays `sync()` by about 500 ms.

A notice follows existing chain links, so it covers only ranges whose chains share a server thread, and at most eight.
Several threads per server and more than four ranges were not measured.

## A bug that the new schedules exposed

One simulator seed in 2,000 ended with different replicas after a split. An entry applies a limited number of fragments,
and a split dropped the fragments that it left empty. A part then applied a large push sooner than the whole range did,
so members that split at different indexes ordered two workers' updates differently. Empty fragments are now kept.
