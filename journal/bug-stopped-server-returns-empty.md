# A rebuild waited for a stopped server that had returned empty

- **Found by** an independent, model-run check of recovery.
- **Symptom.** Two of three servers stopped, one after the other, and the third crashed. The second returned with an empty directory.
  The ranges waited for `remove --accept-data-loss`, although the third had synced every push.
- **Cause.** `find_copy` took the files of a stopped server for absent before it asked whether the server had returned empty.
- **Fix.** They count as erased, like those of a crashed server. One directory still decides only if at most one other is erased and none is absent.
- **Cost.** As after crashes, a second fault goes unnoticed if the one remaining directory is old and no manager kept running.
- **Test.** `test_two_directories_suffice_after_two_stops_and_a_crash`. It used to stop both servers at once and erase the first, which usually had no
  part in the synced epoch. It now orders the stops, and erases either.
