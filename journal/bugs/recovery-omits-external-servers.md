# The recovery backup omitted servers from `chainps server`

- **Found by:** an independent, model-run check of the [recovery backup](crash-during-recovery.md).
- **Symptom:** A local cluster with such a server had stopped into its servers' files. A crash of all servers during the next `up` lost the model.
- **Cause:** `up` may not kill that server, and cannot replace the files of a running one, so it made no backup at all.
- **Fix:** The server cooperates. It links its directory from `servers/`, and does not use it until a node of the cluster runs. If there is a
  backup then, it hard-links its own files under the id of that recovery, and refuses workers. If all nodes end while the backup exists, it
  releases its directory and waits again, so that the rollback can replace its files. Only files with a server's names are touched.
- **Also fixed:** A waiting server no longer looks as if it held the model, so `up` reports a loss at once instead of after 120 s. `up` advised
  stopping a server that the managers had admitted after `stop`, and then waited for it; it now advises a restart.
- **Gap:** A second independent check found that a drained and stopped server whose directory was deleted still prevented the backup. A stopped
  server now counts only if a range references it. It also found that `down` after an interrupted `up` [falsely reported a possible loss](down-reports-saved-external-servers-lost.md).
- **Upgrade:** That check also found that directories from 4d97cfa have no `lock` file, so their first recovery had no backup. A server now creates the
  file with its link, so it must start before that `up`.
- **Discard:** `up` refused the directory of a waiting server that was restarted after `down --discard`. Unlocked directories now count as abandoned too.
- **Regression:** Ignoring every ended server let a rollback omit one with a copied cluster file that had restarted, and the next `up` stalled, as a
  third check found. Once the launcher has seen an unlinked server, ended servers count too, until they are removed or the map forgets them.
- **Rejected:** Refusing every rollback until the operator has stopped those servers. A supervisor restarts them at once.
- **Cost:** Such a server serves no metrics until `up` runs. It exits with 1 if the cluster is discarded or replaced meanwhile. The nodes of
  such a recovery now end with a foreground `up`, like those of any other.
- **What remains:** There is no backup if a server uses a copy of the cluster file, which has no path to the data directory, or has kept running since
  before the nodes ended, when its memory may have the only copy. A cluster on several machines has none either.
- **Test:** tests/cluster/test_external_servers.py; tests/cluster/test_local_recovery.py:
  `test_crash_during_a_recovery_with_an_external_server_keeps_the_model_of_the_stop`, `test_up_reports_a_lost_model_promptly_beside_an_external_server`
  (which had wrongly expected an error of one line). The tests of the recovery without a backup and of the refusal beside a new server now use a copy of
  the cluster file. `test_crash_during_a_recovery_with_a_copied_cluster_file_keeps_the_model_of_the_stop` is an expected failure.

## Open

Independent, model-run checks of the operator's tools found both. The options were assessed by reading, and not built.

| Expected failure | Cause | Why it is open |
|---|---|---|
| `test_up_recovers_without_a_missing_external_server` | `up` restarts etcd, so the managers wait for each server that may know a later map | `up` cannot tell that its directory was not restored from a backup. Skipping the wait could serve old rows. |
| `test_recovery_can_be_repeated_after_a_removed_server_with_a_copied_cluster_file_has_joined` | A server that the launcher does not know joins the recovery, and keeps its map after the rollback | Omitting the backup would trade a stall for a loss. Refusing the server needs a new handshake field, and would stall a recovery that needs its files. |

## Ruled out

The backup's hard links keep replaced snapshots allocated, so a stop during a recovery fails on disks that hold one save. It loses nothing:
`stop` reports the error, and the next `up` returns to the backup (`test_stop_during_a_recovery_loses_nothing_on_disks_that_hold_one_save`).
