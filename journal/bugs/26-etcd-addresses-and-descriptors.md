# etcd kept one voter, and strangers could use up its descriptors

**Found by** an independent, model-run check of the docs.

**One voter.** If a manager's first address dropped packets, etcd never dialed its second. Members now reach each other through
[a proxy](../etcd-rejoin.md#a-first-address-that-drops-packets), and `status` warns of silent members. The test is in `test_names.py`.

**Descriptors: open.** Older releases of etcd never close a connection that stalls in its TLS handshake. A fix would have to terminate
TLS in front of both of its ports, and was not attempted. `test_etcd_members.py::test_etcd_closes_a_connection_that_starts_no_handshake`
is expected to fail.
