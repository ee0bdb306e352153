# Who may remove a checkpoint

Independent, model-run checks showed six ways in which retention deleted a checkpoint that somebody needed. The catalog knew paths, the removal knew nothing,
and each protection was a special case: the stored restore request, and the last component of the latest path.

## The rules

1. A checkpoint is its id. A pin, a hold or a descendant keeps every entry with that id.
2. Expiry and a restore's hold are both changes of the catalog, so one of them is first.
3. `remove_checkpoints` is the only remover. It lists the directory on all servers first, and keeps one with a pin file or another checkpoint.
4. An expired entry means that a removal is due or running. It is erased once its holders have removed their files.

## Options

None was measured, because none is on the data path.

| Question | Option | Verdict |
|---|---|---|
| Hold | A file in the checkpoint | Rejected. A remover that has listed the directory does not see it, and a throttled DELETE can land at any later time. It also needs write access to a backup. |
| | A new field of the entry | Rejected. It cannot be stored until an upgrade is finalized. |
| | A temporary entry whose parent is the target | Chosen. The rule for descendants does the rest, and 0.4.0 reads it and deletes nothing that it needs. |
| Hold by another cluster | A pin file with an expiry time | Chosen, because the clusters share only the files. It has the weaknesses above, so a cluster's own hold stays in its catalog. |
| Restore of an expired id | Refuse | Rejected. A gathered copy of an expired checkpoint is the ordinary backup. |
| | Finish the removal, then verify | Rejected. It deletes a backup at the original path. |
| | Refuse only that directory, while its entry exists | Chosen. |
| Pin | Treat all checkpoints as pinned after a restore of etcd | Rejected. Not every restore is detected, and the disks fill. |
| | A file in the checkpoint and in its periodic ancestors | Chosen. etcd may forget the descendant too, so each ancestor has its own file. |
| Gathered ancestors | Rewrite the manifests' parents | Rejected. Two manifests would have one id. |
| | A subdirectory that the reader tries first | Chosen. A verification then tests the copy, not the original. |

## Limits

- A path that is an alias only on the servers' machines is held by its id, but is not refused while its removal runs.
- A restored copy of an increment keeps the periodic originals of its ancestors, because the catalog does not record which copy a child builds on.
