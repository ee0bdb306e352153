# Servers wrote to the original path of a moved directory

- **Found by:** an independent, model-run check of the disk changes.
- **Symptom:** The directory of a running local cluster was renamed. `chainps stop` saved the model at the old path. `up` reported it lost at the new
  path, and advised moving it away at the old one. With disk durability, each compaction after the rename went to the old path too.
- **Cause:** Each file operation used the path from the start, and created missing directories.
- **Fix:** Each operation checks that the path still has the server's open lock file. If not, it uses the directory that now has that file,
  provided that this has the server's start marker or disk id, and that the original path does not. The last condition covers a copy behind a symbolic
  link, on which an [earlier attempt](deleted-data-directory.md) failed. In every other case the server behaves as before, and none becomes an error.
- **Another file system:** Such a move copies and deletes, so nothing can be followed, and the stop still saves at the original path. `up` and `down` at the
  new path, and `up` at the old one, now find that save, change nothing, and print the commands that recover it.
- **Cost:** Two `stat` calls on a file thread per creation, removal, read or measurement; none per append or sync. Servers whose directory was renamed must
  be started on the renamed one. A local cluster still recovers only at its original path, which `down` now says.
- **What remains:** Files that are open during a copy, as in a synced epoch, are still appended to in the original, so the copy lacks their end.
- **Test:** tests/cluster/test_moved_directories.py; `test_stop_saves_to_a_moved_directory`
- **Regression:** A second check linked the path to an empty disk, because the first was full. The save followed the old directory, and was lost with it.
  With memory durability, a new directory or symbolic link at the path now takes precedence again, unless a server has used its target.
- **Earlier stop:** One stop marker in the moved copy disabled the search at the original path, so `up` served old rows. The commands now refuse.
- **What stayed open, until [a descriptor](../data-directory-descriptor.md) replaced this fix:** Pushes that are synced after a move to another file system go to deleted logs, so the advised recovery then reports a loss. With disk durability
  and no `chainps stop`, `up` serves old rows. `down` in the new directory, while the cluster runs, takes it for a copy and reports a loss.
