# Isolated spares stalled training one after another

- **Found by** reading the choice of joiners, and reproduced in the simulator.
- **Symptom.** Four spares reached the managers but no server. After a crash, a call took 4.2 s.
- **Cause.** Each spare became the joiner in turn, and was evicted after a link timeout. The first survey had shown all cuts, but only
  servers that reach the evicted end of the link were evicted with it.
- **Fix.** Every spare that is cut from the kept end is evicted too. It returns once it reaches the servers that hold replicas.
- **Cost.** None measured. The first such spare still costs one link timeout, because idle spares have no links.
- **Test.** `LinkCut.SparesThatReachNoServerAreNotTriedOneAfterAnother`.
