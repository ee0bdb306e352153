# A data directory is a descriptor with an id

## Problem

Each file operation named its directory by path, and `resolve_path` guessed which directory the operator meant. Independent, model-run checks lost
pushes in three ways: a directory was emptied, moved to another file system, or replaced by an empty one while its server synced pushes to it.
Two [earlier attempts](bugs/deleted-data-directory.md) and a [partial fix](bugs/stop-misses-moved-directory.md) all kept acknowledging pushes after the
change, so each had to guess where they belonged.

## Rules

1. While it serves, a process uses one descriptor (`os/locked_directory.h`). After each sync it checks that the file, the lock, the id and the start
   marker are still there. It never creates the last three again.
2. A stop saves where the next process will look (`DataDirectoryLock::prepare_save`). If files are missing, or the path has another target, it opens the
   path, and writes all replicas from memory. Its stop marker, which disk durability then has too, lists only files of that directory.

## Options

| Question | Rejected | Why | Chosen |
|---|---|---|---|
| What happens after a deletion? | Write everything again and continue | If it was the end of a `mv`, the moved copy becomes old while it looks current. It also recreates what `rm -rf` removes. | Syncs fail |
| How is that reported? | A push limit of 0, so that pulls and checkpoints continue | The sync that notices has a push in it already, and fences and checkpoint cuts are log entries that need a sync too. One deleted directory would also stop training although a spare could take over. | A write error, like a failed disk. If no server can take over, the range answers nothing until the stop. |
| How is a deletion detected? | The link count of the open file | It stays 1 if the file is moved elsewhere, and after NFS's rename of a deleted open file | `fstatat` by name, compared with the inode. Up to six calls per sync, on a file thread; their cost was not measured. |
| Which id does an emptied directory get? | The old one | With disk durability the id claims the files of all earlier processes, and a missing joiner log reads as an epoch without entries | A new one. The stop marker alone links it to its writer. |
| A replacement, while the old directory is intact | Save to the old one | An operator who links the path to a larger disk deletes the old one afterwards | Save to the new one, and copy what memory lacks: joiner logs and the files of earlier processes |

## What went wrong on the way

- `chainps stop` failed although the save succeeded: a notice carried the last error of the deleted directory. Such errors now have their own status code,
  which a stop does not report.
- Opening the same directory again removed the temporary file of a write in flight. Only the start of a process removes those now.
- With memory durability, `status` blamed a server that "confirms no entries". It now gives the write error.

## Limits

- Pushes between the copy and the deletion of a `mv` are missing from the copy. No design can prevent that.
- A deleted joiner log is in no memory. The stop marker still lists it, so a rebuild notices, and uses another server's.
- The simulator has no descriptors, so only tests/cluster/test_deleted_files.py covers these rules.

## One answer to "has this server restarted?"

Nine places combined name, address and directory, each in its own way, and `disk_id != 0` also meant disk durability. Every directory now has an id,
the durability is a field of its own, and `classify_restart` is the only comparison.

- **First design: an ordered enum** (unrelated, address, name, directory). It hides the name of a process that also has the directory, and a recovery of
  the map must tell those apart: a [copy of a directory](bugs/exchanged-addresses-block-recovery.md) may start while the original runs. So the result has three flags.
- **The id does not replace the markers.** With memory durability, a copy of the directory from before a process started has its id, but none of its synced
  logs, which would read as empty. Claims on data (`has_files_of`) therefore still need that process's marker.
- **Copies are refused with either durability,** or each of two running servers would pass for a restart of the other.
