# Short absences

## Problem

Every push touches every range, so a silent server stalled all workers for the fixed timeout of 500 ms. The timeout could not be
shorter, because each eviction copied the server's whole state: 2.7 GB with standard.toml, even after a pause of 1 s.

## Catching up

Only the chosen design was built; the others were rejected by argument.

- **Replay the joiners' logs, as a rebuild does.** They exist already, but each past joiner would need a second role while the range
  serves, they hold uncommitted entries, and three servers without a spare have no joiner at all.
- **Send the rows that changed.** That is smaller under skew, but a half-updated standby matches no log index, so it could no longer
  serve a rebuild.
- **Members keep the entries that they apply** (chosen). The returning server is an ordinary joiner, and no stored format changes.
  The tail decides from the map alone whether its log suffices, and may drop the log at any time.

A pause of 1 s with standard.toml (`scenarios.py short_pause`, one run) sent 381 MB and no rows, which is 1/7 of the server's
2,688 MB. A server receives about 250 MB of entries a second, so no log can get much below 1/10.

## Delaying the copy

Over loopback a copy moves 2 GB/s, so it would be nearly complete before the paused server returned. The rows therefore wait 1.25 s.
Every entry is still on three servers meanwhile, but the rows are on only two if the standby is really dead.

A killed process gets a crash verdict, and its copy starts at once. A power loss looks like a pause, so its copy starts about 1.35 s
after the fault instead of 0.5 s. A paused process's kernel still acknowledges TCP segments, which could tell the two apart. That
was not built, and would not cover a paused virtual machine or a short partition.

## The timeout

Heartbeats and pings stay 50 ms apart, so 100 ms is the shortest timeout that tolerates any delay. Only the rule with a chain
neighbour as its second witness adapts: a neighbour discounts its own pauses, so a stall of the whole machine evicts nobody.
Jitter is a peak that decays over 4 s, because scheduling delays have a long tail that a mean hides. Each server also gets the
median server's jitter; the maximum would let one bad machine slow the detection of all others.

The quarantine for servers that are evicted although their heartbeats arrive would have caught every quick eviction, and would soon
have outlasted the copy delay. It now spares a server that was recently silent.

## Results

standard.toml with TLS on a quiet Zen 3 machine, in three alternating runs. ef68514 also has other speed work, so these are not
the gains of this change alone.

| | 43b1c96 | ef68514 |
|---|---|---|
| Pause of 1 s: longest call, ms | 808-852 | 196-202 |
| Its repair traffic, of 2,563 MiB per server | | 355-360 MiB |
| Its highest push p99 during the catch-up, ms | | 36-60 |
| The same server isolated 5 s later, with its timeout backed off: longest call, ms | | 292-318 |
| Its repair, s; push p99 during the copy, ms | | 3.3; 8-22 |
| A killed server: repair, s | 3.8-4.1 | 1.9-2.3 |

No run had a false eviction. Nor had six runs on 32 cores with load averages of 26 to 121, although the most loaded completed
only a third of its steps.
