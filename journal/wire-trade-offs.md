# Fewer bytes, fewer copies and encryption

Each switch was measured against its default with `benchmarks/workload_matrix.py`, as in
[untuned-workloads.md](untuned-workloads.md). Figures are microseconds of server CPU per pair, as the median and range of
three runs. Loopback has no bandwidth limit, so a gain on a slow network would not show here.

| Switch | Workload | Default | With the switch |
|---|---|---|---|
| Two replicas | 32 Zipf rows per message | 50 (49-51) | 41 (40-44) |
| One replica | | | 31 (29-33) |
| `atomicity = "range"` | | | 49 (47-51) |
| `encryption = "always"` | | | 95 (92-109) |
| `bfloat16` | | | 45 (43-49) |
| `merge_pushes` | | | 47 (42-48) |
| `bfloat16` | 320 rows per message | 287 (280-299) | 219 (216-246) |
| `merge_pushes` | A tensor of 32,768 floats | 85 (82-92) | 51 (49-54) |

Atomic pushes cost nothing measurable when a pull carries the commit. Both new switches gain little at the usual message
size, where the kernel's cost per message dominates, and each gives up a guarantee. They are therefore off by default.

## bfloat16

The client's router narrows requests and widens replies, so the code above it sees only float32. Gradients stay narrow in
the log, and each replica widens them as it applies them. Widening at the head would have needed less code, but the two
chain links carry half of a pair's bytes. Rounding saturates, because stored rows are always finite.

## Merging at the head

Li et al. (OSDI 2014) replicate after aggregation. Here a head sums the SGD fragments of one loop iteration.

- Moving duplicate rows into the first of several entries is wrong. A failover can keep a prefix of the log, and the
  retry of a lost entry would then apply its rows twice. The sum is therefore one entry, with every fragment's header.
- The head's state lags its log, so it cannot recognize duplicates. The entry takes effect only if all its fragments are
  new when it is applied. Otherwise the clients send them again, and a retransmission is never merged.
- A checkpoint's cut cannot divide a sum. A barrier suspends merging for a second, and a merged entry after the stop mark
  fails the attempt.

The simulator merges in about 5% of its seeds. Of 4,000 seeds, 141 applied a merged entry and 42 refused one.

The first version answered only the first fragment of an entry. It was correct, since the other clients timed out and
sent theirs again, so only the benchmark noticed: throughput fell to an eighth.

## TLS

A profile of servers and workers, on a CPU without AVX-512, has 10% of all time in AES-GCM and 5% in copies; OpenSSL's
record handling is spread over many functions of under 0.5% each. Keeping OpenSSL's buffers instead of releasing them
after each record gained nothing (113 against 106 us, single runs). Those small functions did add up: see
[tls-record-layer.md](tls-record-layer.md).
