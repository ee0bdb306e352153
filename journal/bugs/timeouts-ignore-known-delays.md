# Timeouts ignored delays that the managers knew of

- **Found by** the runs on separate machines, and by `slow_server.py` with 60 ms of delay at every server.
- **Symptoms.** Among 256 idle servers on shared hosts, 22 live ones were evicted in 180 s for 101 to 370 ms of silence. With the delay, one pause began a cascade of evictions for silent
  links and a late map. Conversely, 4 of the 86 servers of a zone that lost power were evicted only after 1.5 s.
- **Causes.** The adaptive timeout learned only from heartbeats that had been late, and a wrong eviction taught it only about that server. Links and maps had 1 s at any round trip,
  although a new connection takes several. The four servers had been congested, which triples the timeout.
- **Fixes.**
  - A server's wait for a CPU and the lag of its fastest link count as jitter.
  - From 32 servers on, a return within 5 s doubles the timeouts of all servers. That decays over 10 minutes.
  - A link or a map gets 16 round trips of the server's fastest path, up to twice the usual time. A congested server gets three times as long for a map.
  - Congestion does not excuse a silence that began together with that of most of the server's failure domain.
- **Cost.** None for a server that waits for a CPU less than 11% of the time and has a link faster than 16 ms. Any other silent server is evicted after up to 500 ms instead of 100, as is every
  server of a large cluster after three short absences.
- **Not fixed.** The start of a delay of 60 ms is a silence of 110 ms on an idle link, which nothing announces. A silence above the failure timeout still evicts.
- **Tests.** `AdaptiveTimeoutTest.GrowsForAServerThatReportsDelaysButNotForItsNeighbour`, `LargeClusterTimeoutTest.BacksOffForAllServers`,
  `FailureDetectorTest.ASilentLinkGetsTwoSecondsIfRoundTripsAreLong` and `CongestionDelaysNoEvictionOfAWholeFailureDomain`.
