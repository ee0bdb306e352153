# Rebalancing started during an overload

- **Found by** an independent, model-run check of the limits.
- **Symptom.** Ten seconds after the repair of a lost zone, the managers split and moved ranges although the survivors were overloaded. A healthy server was evicted 0.1 s later.
- **Cause.** The evening out of the shares waited only for an unchanged map.
- **Fix.** It also waits while some server has had a saturated thread or congested links for 1 s. New servers and drains do not wait: the first relieve an overload, and the second have a deadline.
  Workers that never pause saturate any cluster, and uneven shares may be their limit, so the wait ends once the map has not changed for 5 minutes.
- **Cost.** Under such workers, dead servers leave the ring, and `status` reports `settled`, up to 5 minutes later.
- **Tests.** `FailureDetectorTest.ALastingOverloadDefersRebalancingForFiveMinutes` and `PlacementHistory.AnOverloadDefersRebalancingButNotGrowth`.
