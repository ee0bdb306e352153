# A rebuild waited for a stopped server that had returned empty

- **Found by** an independent, model-run check of recovery.
- **Symptom.** Two of three servers stopped, one after the other, and the third crashed. The second returned with an empty directory.
  The ranges waited for `remove --accept-data-loss`, although the third had synced every push.
- **Cause.** `find_copy` took the files of a stopped server for absent before it asked whether the server had returned empty.
- **Fix.** They count as erased, like those of a crashed server. One directory still decides only if at most one other is erased and none is absent.
- **Regression.** The first version also matched the stopped server by its address. An independent, model-run check gave that address to a new server, and
  one old directory then lost pushes that the intact save had. Only an explicit `--name` matches now, so a server without one still needs the operator.
  `test_rebuild_waits_for_a_stopped_server_whose_address_another_has_taken` shows it.
  It also covered servers that ended unheard, so after a crash of all nodes an old directory beside an empty one was served
  (`test_old_and_empty_directory_of_a_synced_range_serve_no_old_rows`). Those are awaited again, and so is a stopped server that this manager
  never heard, unless [the map has an index](unverified-disks-decide.md).
- **Cost.** After a restart of all managers, or without `--name`, the stall remains. As after crashes, an old directory passes if it lacks at most the last 50 ms.
- **Test.** `test_two_directories_suffice_after_two_stops_and_a_crash`. It used to stop both servers at once and erase the first, which usually had no
  part in the synced epoch. It now orders the stops, and erases either.
