# Where the cluster waits for an operator, and where it cannot know to

## Safe waits

| Case | Why continuing would be unsafe | What `status` says |
|---|---|---|
| Two of three servers lose power | The survivor sees the same if they are only cut off. If it served alone, the failure of its one machine and disk would lose pushes, although only one server had crashed. | Which servers may be running, and the `remove` command |
| A disk of a range stays away after all three crashed | [The others may both be old](bugs/unverified-disks-decide.md). | Whose files it awaits, and the command that gives them up |
| Two servers, or one of three, stay away after a restart of etcd | [They may have continued under lost maps](configuration-store.md#disk-images). | Whose confirmation it awaits, and that command |
| A server has a map that a recovery has abandoned | It cannot tell whether that map served, and may be the only evidence of newer rows. | The conflict, and how to choose either side |

Letting a former member accept the recovered map was considered again. It would be safe for its own replica, but its lost map may be all that shows that the others confirmed from old directories.

## Refusals that were not added

Each would end a wrong answer, and refuse a documented start that looks the same.

| Wrong answer | Refusal | What it would break |
|---|---|---|
| Old directories after a wipe of etcd | An operator confirms every map that only directories confirm | Every start on a new etcd, such as a scheduler's requeue. [No node can tell the two apart](bugs/18-19-abandoned-history.md). |
| The same after a complete stop, while an idle server has a later map | Wait for the servers outside the ranges | A requeue after a node's failure. It would detect only the restore of all range servers from a backup. |
| New servers start an empty model in a wiped etcd | Create a cluster only on a one-time command | Every deployment that starts its nodes from `init`'s files alone |
| Servers that an operator has given up keep serving behind a partition | A lease | Training during an outage of the managers, or else a restore that waits as long as the lease |
