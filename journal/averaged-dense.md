# AveragedDense

## Problem

A `Dense` of 4.2 million parameters cost 59 ms of server CPU per step. Independent workers had no other way to share a tower. The goal was its AUC
within 0.003 at a twentieth of that CPU, with 8 workers, on data that needs the tower.

## The scale of a change

A simulation in one process took turns among 8 workers, with a tower of 82,000 parameters, Adagrad, 128 samples per step and a synchronization every 50 steps. Its data is that of
`benchmarks/averaged_dense.py`. Each figure is the test AUC of one run, with one seed.

| Variant | Rate | 4,000 steps | 12,000 steps |
|---|---|---|---|
| Every gradient to the servers, 7 steps stale | 0.01, 0.02, 0.03 | 0.8525, 0.8564, 0.8523 | 0.8605, 0.8651, not run |
| The shared tower stays at its initial values | 0.01 | 0.5523 | |
| Scale 1 | 0.01 | 0.5220 | |
| Scale 1/sqrt(n), the first guess | 0.01 | 0.6944 | |
| Scale 0.2 | 0.01 | 0.8429 | |
| **Scale 1/n** | 0.01, 0.03, 0.06 | 0.8445, 0.8506, 0.8502 | 0.8527, 0.8596, 0.8607 |
| 1/n, and the worker keeps half of its change on top | 0.01 | 0.8446 | 0.8528 |
| 1/n, with shorter intervals at first | 0.01 | 0.8447 | 0.8532 |
| 1/n, with Nesterov momentum of 0.5 on the changes | 0.02 | 0.8484 | 0.8594 |
| 1/n, every 25 steps | 0.03; 0.04 | 0.8510 | 0.8607 |

Only a higher learning rate helped. Halving the interval did not, so the remaining gap of about 0.005 is probably that of a batch n times as large, and not that of stale copies.

## Design

- n is counted without clocks or a registry: each synchronization writes a random number to the worker's random slot, and a worker counts the slots that changed since its last one.
  A counter would saturate float32 in a day with 2,000 workers. The setup writes the slot too, or the first round's scales would add up to 2.7 for 8 workers.
- The change is a gradient for SGD, since a transform has twice the bytes. It uses the auxiliary session, so it takes no step and is not rounded.
- A synchronization blocks. One in the background would add staleness and a second copy of the tower, to save a few percent.
- The tensors and their initialization are those of `Dense`, so `Dense(create=False)` and the export read them.

## On a cluster

`benchmarks/averaged_dense.py`, 8 workers, one run each on an overloaded machine. The CPU time is that of all servers, and includes the embeddings, the queue and their idle work.

| Parameters | Steps | Tower | Rate | AUC | Server CPU per step |
|---|---|---|---|---|---|
| 1.07 million | 8,000 | `Dense` | 0.01 | 0.8594 | 16.2 ms |
| | | `AveragedDense` | 0.02 | 0.8546 | 2.6 ms |
| 4.2 million | 6,000 | `AveragedDense` | 0.03 | 0.8501 | 6.7 ms |
| | 1,600, of 32 samples | `AveragedDense` | 0.01 | 0.6750 | 5.7 ms |

Both goals are missed: the gap is 0.005, and the CPU a sixth. The two runs of `Dense` with 4.2 million parameters did not finish in the time available. The tower's own traffic is a fiftieth, but
the share of the rest was not measured; the variant `frozen` would show it.
