# Resizing

## Problem

A new server must get an even share while little else moves. Splits are permanent and add messages to every step, and a
second successor per server costs CPU (see placement.md).

## Options

| Option | Verdict |
|---|---|
| Move single replicas freely | Copies the minimum, but each change adds chain links for good. Not built. |
| Give every owner an equal quota of tokens | With one range per server, adding one server splits nearly every range. Not built. |
| Keep the ring rule, and descend on the squared replica shares | Chosen. Eight ranges fit 12 servers without a split. |

Bytes copied over the new servers' even share, then the resulting ranges, computed from the decisions:

| Servers | One range per server | 64 ranges | 256 ranges |
|---|---|---|---|
| 4 to 5 | 1.25, 5 | 0.99, 64 | 0.96, 256 |
| 8 to 9 | 1.59, 10 | 1.22, 64 | 1.11, 256 |
| 8 to 12 | 1.00, 8 | 1.00, 64 | 1.00, 256 |
| 8 to 16 | 1.08, 16 | 1.02, 64 | 1.00, 256 |
| 64 to 65 | 1.18, 65 | 1.18, 65 | 1.27, 256 |

Three first attempts failed:

- Cutting exactly the best part turned 8 ranges into 25 when the servers doubled. Preferring halves gives 16.
- With token shares weighted by 0.25, growth left every third server with few tokens, and a later drain of one of 96
  servers copied 12.7 shares. A weight of 1 copies 2.0. With fewer ranges than servers this remains: the same drain with
  64 ranges copies 10.6 shares and makes 45 splits.
- Inserting a server where it met the fewest of its own failure domain left 1.17 times the mean after growing from 6 to
  9 servers in three domains. Also counting the conflicts that an insertion resolves keeps it within 1.1.

## Under load

`tests/cluster/resize_driver.py`, standard workload, two threads per server: growing from 8 to 12 took 17.5 s, draining
back 4.1 s and restarting every node 88 s. There was no violation or eviction, and the shares were exactly even after
each phase. The machine was overloaded by other work (load average near 100), the workers fell behind, and the slowest
push took 5.4 s. The run therefore does not show whether calls stay under 200 ms.

## Records of killed anonymous workers

A timeout alone would fail a worker that is merely cut off, so records expire only beyond a count. A range cannot delete
its record alone: another range may hold a fragment that only this record shows to be committed. A manager therefore
recovers the session first, and deletes under that ballot.

`tests/cluster/churn_driver.py`, with 70% of the workers anonymous and killed:

| Worker restarts | Map versions | Largest server, MB resident | etcd, kB |
|---|---|---|---|
| 500 | 62 | 16.6 | 229 |
| 5,000 | 619 | 30.4 | 332 |
| 10,000 | 1,187 | 31.2 | 332 |
| 10,500 | 1,237 | 34.2 | 332 |
| 19,500 | 2,233 | 34.2 | 340 |
