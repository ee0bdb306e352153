# A short pause ended every drain of a scale-down to three servers

- **Found by** an independent, model-run check of stops.
- **Symptom.** Three of six servers got SIGTERM, and one of the others paused for 1 s. All three saved and exited, and a range that only they held waited for a restart.
- **Cause.** Both the managers and the server ended a drain as soon as fewer than three others served.
- **Fix.** For a drain that was already accepted, an evicted server still counts, unless it is stopping or draining itself.
- **Regression.** An independent, model-run check found that the new check of disk space still ended such drains. It now waits too:
  `test_pause_does_not_end_accepted_drains_for_lack_of_disk_space`.
- **Cost.** If that server stays away, the drain ends after 10 s without progress instead of at once. Its crash still ends the drains at once, since two servers cannot take three replicas.
- **Test.** `test_scale_down_to_three_servers_survives_a_pause_of_one`.
