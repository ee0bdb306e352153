# A restarted server's old registry made the managers refuse all connects

- **Found by** the simulator (seed 4234394288 on 640215a).
- **Symptom.** Connects and table calls got "the manager has not caught up with the servers" for as long as that server ran.
- **Cause.** Every thread of a server reports the registry that it inherited, but only thread 0 exchanges it with the managers. If the
  stored copy was no prefix of the managers' copy, the other threads seemed to be ahead for good.
- **Fix.** Only the registry of thread 0 counts.
- **Cost.** None.
- **Test.** `ManagerNodeTest.IgnoresTheInheritedRegistryOfASecondThread`.
