# Atomic pushes against per-range application

## Problem

A push touches many ranges. If each applies its fragment on arrival, a worker that dies during the call leaves the push
partly applied. Staging the fragments until a commit prevents that, but the commit is a third message unless the next
pull carries it.

## Measurement

`chainps bench workloads/capacity.toml --set duration_s=3`, three alternating runs of each variant on a 32-core AMD EPYC
virtual machine. Other jobs kept the load average between 20 and 40, and every run was saturated, so only the ratios are
meaningful. Worker CPU includes generating and checking the data.

| Variant | Server CPU per pair (us) | Worker CPU per pair (us) |
|---|---|---|
| `atomicity = "push"`, the pull follows at once | 91, 94, 89 | 121, 121, 117 |
| `atomicity = "push"`, `pull_delay_ms = 20` | 113, 124, 134 | 170, 189, 210 |
| `atomicity = "range"`, `pull_delay_ms = 20` | 93, 106, 109 | 121, 140, 148 |

A separate commit costs the servers 17-23% and the workers 35-42%. Atomic pushes are the default because they are the
guarantee; `"range"` stays as a switch. [fused-step.md](fused-step.md) later made that commit cheaper.

## What failed

- With `"range"`, a push that every range refused still advanced the commit. The simulator showed a successor of the
  process reusing that sequence, and a delayed commit making the ranges acknowledge its push as a duplicate. A refused
  push now stages a placeholder row first, so some range always records the sequence.
