# etcd kept one voter, and strangers could use up its descriptors

**Found by** an independent, model-run check of the docs.

**One voter.** If a manager's first address dropped packets, etcd never dialed its second. Members now reach each other through
[a proxy](../etcd-rejoin.md#a-first-address-that-drops-packets), and `status` warns of silent members. The test is in `test_names.py`.

**Descriptors.** Older releases of etcd never close a connection to their client port that stalls in its TLS handshake. With 2,000 of them and a limit of
1,500 descriptors, the managers lost etcd and recovered the map. The peer port closes them after 5 s.

| Option | Outcome |
|---|---|
| Terminate TLS, or relay it, in front of both ports | Not built. It puts a process on the path of every vote, and changes what a refused or closed connection proves. |
| Close the surplus from outside | Chosen. Above 512 descriptors, the manager inspects etcd's sockets with `pidfd_getfd` every 250 ms, and shuts down those that have received least from etcd. |

A peer without a certificate gets only the start of a handshake, so the connections in use remain.

**Still open.** The default seccomp profile of containers refuses `pidfd_getfd`, and a separate `chainps etcd` has no manager as its parent. A peer that opens
more connections within 500 ms than etcd has descriptors still exhausts them.

**Test.** `test_etcd_ports.py`, whose case of the client port fails without the limiter.
`test_etcd_closes_a_connection_that_starts_no_handshake` remains an expected failure, for etcd itself.
