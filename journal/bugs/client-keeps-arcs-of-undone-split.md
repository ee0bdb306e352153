# A client kept the arcs of an undone split

**Found by** simulator seed 80208907: a pull succeeded without writing one of its rows.

**Cause.** `RouteTable` rebuilt its range index only if the number of ranges changed. A worker read a map with a split that no
server had seen, a rollback of etcd undid it, and another range split before the worker's next map. The counts were equal, so
the worker divided its rows by the old arcs.

**Fix.** The route table compares the arcs. It costs one pass over the ranges per map.

**Test.** `RouteTableTest.AdoptsOtherArcsOfAMapWithTheSameRangeCount`.

**The same mistake** was in `CheckpointCoordinator`, which ended an attempt only if the number of ranges changed. It now compares
the arcs too: `CheckpointCoordinatorTest.FailsIfTheArcsChangeAndTheRangeCountDoesNot`.
