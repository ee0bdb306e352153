# etcd's members do not join while the first name server is dead (open)

- **Found by** the work on connections, and reproduced with a host per node.
- **Symptom.** Member 0 creates etcd after about 20 s, and the cluster starts on it. The others join as learners, exit after about 30 s, and repeat that, so etcd has one voter.
- **Cause.** Each query takes the resolver's timeout of 5 s. A joining etcd probably exceeds its limit for comparing the members' URLs, which it resolves by itself, without the proxy.
- **Tried, and undone.** One cache of names per process did not let a member join. Nor did `RES_OPTIONS=timeout:1` for etcd, which is linked statically and so does not use glibc's resolver.
- **Not tried.** Numeric peer URLs that the proxy maps to names. They would change the stored membership of existing clusters.
- **Test.** `test_etcd_gets_three_voters_while_the_first_name_server_is_dead`, an expected failure.
