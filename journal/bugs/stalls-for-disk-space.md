# The checks of disk space stalled removals, stops and scale-downs

- **Found by** an independent, model-run check of [the fix for repairs](repairs-ignore-disk-space.md).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `remove` of two stopped servers needed `--accept-data-loss`, although the third had rebuilt their range | A rebuilt range has no member until it has a second participant | A complete rebuild from the files of a stop counts as a member, except against the removal of the process that wrote them | `test_removal_needs_no_accepted_loss_for_a_rebuilt_range` |
| A server with a full disk never exited if its neighbour stopped too | Only the full disks of available members ended the wait for space | A stopping server that cannot save counts as failed. Its write errors must last 4 s, so that one error does not overfill the other disks | `test_server_with_a_full_disk_exits_beside_a_stopped_one` |
| SIGTERM to three of eight servers stopped a whole chain | One refused drain changed the targets of the accepted ones, whose repeated requests were then refused | After SIGTERM, the disk space for the whole drain is checked once. Each move is still checked | `test_scale_down_by_sigterm_uses_the_space_of_all_disks` |
| A pause could end an accepted drain for lack of memory (shown only in a unit test) | The targets omit an evicted server | The check is skipped while that server may return | `AcceptedDrainWaitsForTheMemoryOfAnEvictedServer` |

- **Cost.** A drain whose remaining moves lack space ends after 10 s without progress instead of at once. A disk that fills during the stop delays the repair by 4 s.
  The ranges of a server that cannot save may overfill other disks, now also if they have another stopped server.
- **Not changed.** If each drain of a chain is refused by itself, all three servers save, and their ranges wait for them.

**Open regression.** An independent, model-run check of the stops found that accepted drains without space time out in series (23 to 36 s for 6 of
12 servers), because `wait_for_moves` takes any new map for progress. The fix is kept, since one refused drain ended all others before.
Counting only the maps that change the number of replicas on serving servers still failed 4 of 15 runs, because the first exit starts repairs. Untried:
count only changes of that server's ranges. The default `--drain-timeout` now ends these drains together, so the expected failure
`test_drains_without_disk_space_time_out_together` passes 0, as the systemd unit does.
