# A sole member with a full interface starves its copies, or its workers

- **Found by:** the run at full size, where a range had one member for 110 s. An independent, model-run check of the limits reproduced it on one machine: 57 to 63 s instead of 8.
- **Cause:** A copy's minimum share was a quarter of its connection, which is a small part of the interface, and the largest window capped even that. A complete joiner also waited for the other.
- **A second fault** showed once the calls were timed: all workers stalled for 5 to 7 s while the copies took the whole interface. A copy that begins amid a backlog of over 25 ms takes that for the length of the path,
  and such a path was never drained. Its queue in the interface then held a chain link with a small congestion window (BBR) to 10 Mbit/s.
- **Fix:** One copy per range keeps a fifth of the server's output, and its joiner is promoted at once and feeds the other ([design](../copy-rate.md#a-sole-members-interface)). A long round trip
  is no longer believed while the link's bytes wait in the socket: the window shrinks to its share or, if the bytes are the copy's own, drains twice a second.
- **Tests:** `SoleMember.*`, `MapDecisionTest.TheFirstJoinerOfASoleMemberIsPromotedAtOnceAsTheTail`, and in `CopyWindow`: `TheCopiesOfASoleMemberKeepAShareOfItsInterface` and `DoesNotTake*`.
- **Result:** In three runs of the script that showed it, at 456 to 502 Mbit/s, the range had a second member after 22, 20 and 17 s, and a third 0.5 s later. The longest calls took 1.2, 1.2 and 1.3 s.
  With a share of a quarter and a link of half the previous traffic, calls still took 2.6 to 3.1 s, probably because retries take the bandwidth.
- **Cost:** One more epoch for each range with a sole member.
