# Names, stalled connections and the log

## Problem

With a network namespace per node, three things outside the protocol stopped training: a crash during a DNS outage, the end
of a partition, and a full log pipe. Every new connection resolved its name, TCP's backoff outlasted the partition, and event
loops wrote the log themselves.

## Decisions

| Subject | Chosen | Rejected, by reasoning alone |
|---|---|---|
| Names | Each loop prefetches the map's names, serves stale addresses, and refreshes them when one fails. | Numeric addresses in the map: a server does not know at which address its peers see it. |
| Several addresses | The last winner first, and all after 200 ms. | Always all at once: it doubles the handshakes of a dual-stack cluster. |
| Lost SYN | A new socket every 200 ms, beside the first. | Three new sockets, as before: the fourth then backs off through a heal. |
| Partition | Close after 1 s of retransmissions, read from `TCP_INFO` only for connections without input. | `TCP_USER_TIMEOUT`: it also closes the connections of a slow reader. |
| Proxy that forwards nothing | The protocol states when it expects an answer, and the transport times it from delivery. | A timeout in the protocol, which cannot see the kernel's backlog; a ping on each of a server's 2,000 connections. |
| Log | A bounded queue, and a thread that exists while it has messages. | `O_NONBLOCK`: other processes share the flag, and files ignore it. |

## Measurements

One run each, on one loaded machine.

| Case | Result |
|---|---|
| A partition of 15 s heals: all hosts, one worker | Calls resume after 0.2 s, 0.2 s |
| DNS is down, and a server and a manager lose power | The next step takes 0.25 s |
| Every name has a first address that drops packets (IPv6, IPv4), and a server crashes | 0.42 s, 0.61 s |
| Push and pull of 26 MB at 20 Mbit/s, with 12 servers | 12.5 s and 15.1 s, with one reconnection; the push of 0.1.0 timed out after 60 s |
| Push of 6 MB at 5 Mbit/s | Times out after 60 s, as in 0.1.0; not diagnosed |

## Wrong guesses

- A cache seemed enough for slow DNS. The survey of etcd members used a new loop with a timeout of 1 s each time, so with a
  dead first name server no cluster started. It now resolves first. etcd's own members still do not join in that case.
- Replacing every control character of an error broke the errors that list commands on several lines.
