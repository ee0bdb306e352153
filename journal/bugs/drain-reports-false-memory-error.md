# `drain` failed with a memory error while another server was paused

- **Found by:** an independent, model-run check, as a lead. A unit test reproduced it.
- **Cause:** The command repeats its request, and the managers checked the memory again without the evicted server. The drain itself continued.
- **Fix:** An accepted drain is not refused for memory while a server of the ring may return, as was already so after SIGTERM. Each move is still checked.
- **Also:** A test under CPU load showed the same for the number of remaining servers, which now includes those that may return.
- **Cost:** If that server stays away and the drain stalls, the command reports a lack of progress after its timeout instead.
- **Test:** `ResizeTest.AcceptedRetirementWaitsForTheMemoryOfAnEvictedServer`, `ResizeTest.AcceptedRetirementWaitsForAnEvictedThirdServer`
