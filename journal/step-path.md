# The server's path of a step

## Problem

The goal was 1.5 times the capacity per server core of 3d58bc7, with float32, TLS and three replicas. It was **missed**: no attempt below
changed the capacity measurably, except a cipher of our own, which was rejected. At the capacity, servers are saturated and even: a search gave 10,926 pairs/s against
11,500 in overload, with every core 92 to 96% busy. So only the CPU time of a pair matters, and moving clients to idle gateways has nothing to gain.

## Method

A temporary build timed each stage with the time-stamp counter, and switched variants every 250 or 500 ms within one verified, saturated run
([patch](patches/step-path-variants.patch), with its script). Each server had one core.

- **Zen 5:** three servers and 702 workers in three processes, on six cores of a virtual machine whose other cores were compiling. Unchanged code took 45 to 78 us.
- **Zen 3:** capacity.toml with a process per worker, on an otherwise idle virtual machine with 32 cores, whose host withheld 14% of the CPU time in the long run.

## Roofline

| Stage, in us per pair | Zen 5 | Zen 3 | Zen 5 primitives, in a loop |
|---|---|---|---|
| Cipher for clients, two passes | 3.1 | 8.1 | 0.9 |
| Cipher for links, four passes | 5.8 | 16.3 | 1.8 |
| Client sockets | 9.2 | 11.7 | 5.5 |
| Link sockets | 7.1 | 11.4 | 4.1 |
| Three updates and one read of 32 rows | 11.6 | 16.8 | 2.4 to 8 |
| Framing, sessions, validation, `setsockopt` | 7.6 | 11.8 | |
| epoll and the rest | 0.8 | 5.7 | |
| **Total** | **45** | **82** | **15 to 20** |

The primitives overstate the headroom, because these machines are shared:

- The same loop over cached data encrypted 16 KiB in 0.86 us, and minutes later in 2.95 us, presumably beside a busy sibling thread of the host.
- A dependent miss in 1 GiB of huge pages took 400 ns. A cold row took 33 to 62 ns, and at other times 150, however its prefetches were ordered. A software pipeline saved 10%, and
  interleaving prefetches with the cipher cost up to twice the time. So the rate of misses limits the rows, not their latency.

## Attempts

CPU time per pair relative to the neighbouring unchanged periods, as medians. Differences under 5% are noise, so the stage's own time is the better evidence.

| Change, alone | Zen 5 | Zen 3 | Its stage on Zen 5, us |
|---|---|---|---|
| Decrypt 68 KiB at a time, and handle those frames while they are cached | 0.99 | | |
| Read 200 KiB from clients per iteration | 0.99 | 1.00 | |
| Decrypt into one cached buffer, and copy each frame out | 1.03 | | Decryption 5.9 to 4.6, copies 2.0 |
| Allocate frames from LIFO lists by size, so that they are cached | 1.07 | | |
| All four | 1.03 | | |
| Prefetch the cipher's input; its output | 1.01; 1.00 | | |
| Prefetch gradients and replies | 0.99 | 1.02 | Updates 8.7 to 8.1 |
| The tail applies entries in batches, stage by stage | 1.02 | | |
| And the buckets of eight entries are prefetched together | 1.02 | | Updates 8.7 to 7.5, prefetches 1.5 |
| Prefetch the connections of all ready events | 1.05 | | Framing 7.6 to 7.4 |
| All of these prefetches | 0.96 | 1.03 | |
| No `setsockopt` before a read | 1.00 | 1.00 | Framing 7.6 to 6.9, reads 1.8 to 2.1 |
| Write all replies at the end of the iteration | 1.02 | 1.00 | |
| Write links every 192 KiB instead of 48 | 1.01 | | Link writes 5.1 to 5.0, in 42% fewer calls |
| Poll every 31 us instead of 250 | 1.01 | 1.03 | |
| Link-time optimization, in two pairs of short runs that included the start | | 0.92, 1.08 | On Zen 3, framing 13.0 and 11.9 to 11.7 and 12.8 |
| AES-GCM of our own, 256-bit; with prefetching | 1.00; 0.99 | | Cipher 15.8 to 15.6; to 13.9 |
| The same, 512-bit; with prefetching | 0.96; 0.92 | | Cipher 15.8 to 12.7; to 11.5 |

The guess that members touch their bytes too late was **wrong**: making a frame cached saves what it costs.

## The cipher

On Zen 3 the cipher is 30% of a server, because OpenSSL 3.6 uses VAES only together with AVX-512. [This patch](patches/vaes-gcm.patch) has AES-128-GCM on VAES at both widths, with
tests against OpenSSL. It was not timed on Zen 3, where it should gain most. It was rejected because cipher code belongs in a maintained library. None qualifies:
libgcrypt is LGPL, and conda-forge has no AWS-LC, intel-ipsec-mb or ISA-L. The kernels here lack TLS offload, which would join the copy with the cipher.

## Not built

| Idea | Its bound | Why not |
|---|---|---|
| Forward the client's ciphertext | Link encryption: 3.2 us of 45, and 8.5 of 82 | Each body needs its own key and tag outside TLS, which takes back an estimated 2 us. That leaves 3 to 8% for a second record protocol. |
| One entry, session lookup and acknowledgement per batch; dense session indexes | Session lookups are 3%, and all per-client state 10% | The time is one miss per client and structure, which a batch of different clients still has. Acknowledgements are batched already. |
| The head's row indexes in each entry | About 4% | The row store no longer has replicated indexes. |
| Profile-guided optimization | Part of the framing | It needs a training run in each build, and link-time optimization showed nothing. |
| Read each hot row once per batch of pulls | Under 3% | With 16 tables of four rows that every step updates, all lookups took 3.6% of a server and all copies 0.9%. The kernel took 43%. |
| Priority for pushes when steps are aligned | | [Tried before](relay-cache.md#bursts). With one thread per server on Zen 3, a burst is 140 ms of CPU time per core, and push p99 was 112 and 117 ms. |

The library cipher that would do what the patch does, forwarded ciphertext and half of the per-client misses add up to about 1.3 times the capacity on Zen 3, by estimate.
Beyond that, only fewer bytes or messages help: bfloat16 and `push_pull`.

## After the work on large requests

[Those changes](large-requests.md) also serve the standard step. capacity.toml in overload, with a process per worker and one thread per server, alternately on an idle Zen 3 machine:

| | 3d58bc7 | 2b91746 | Ratio of medians |
|---|---|---|---|
| Pairs/s per server | 11,322, 12,734, 12,313 | 12,268, 13,219, 13,680 | 1.07 |
| With bfloat16 and `push_pull` | 16,243, 17,229, 16,697 | 17,686, 17,848, 19,545 | 1.07, and 1.45 over 3d58bc7 without them |
| Aligned steps at the standard load, push p99 in ms | 83, 78, 78 | 83, 82, 82 | 1.06 |

So 1.5 times is still **missed**. A profile on Zen 5 has the kernel at 40%, the cipher at 17%, the waits for buckets and records at 14%, and no other function above 2%.
Without any cipher or miss, the capacity would rise 1.45 times. No packaged library has a [faster AES-GCM](large-requests.md#what-stands-in-the-way) that links statically from conda-forge.
Not built: one `RowPrefetcher` over the requests of a whole batch, whose bound is those 14%, and widening only the gradients that a fused step previews, 3% of that step.
