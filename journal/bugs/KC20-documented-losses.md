# KC20: the losses that the documents admit

**Found by** a review of the documented limits. Each was examined for a fix.

| Loss | Result |
|---|---|
| Backups restored on a majority lower the versions | If every copy of a change is overwritten, the cluster is byte for byte one that was stopped at the time of the backup, and must resume. No node can detect that without trusting a clock or an outside store. Inode numbers and change times would reveal a copy of the files, but neither a restored volume nor whether the copy is outdated. The operator knows, so docs/cluster.md has a procedure that continues at a higher version |
| An old disk with the configuration of a smaller cluster | The same argument: it is that smaller cluster. With a current configuration it is fixed; see [ADM2](ADM2-backup-of-smaller-cluster.md) |
| `force-recover` lacks what only the lost members held | No survivor has it. A returning member hands over its observations. Its views cannot be merged, since both sides may have changed one; they stay in its quarantined state, which [is kept](CORE1-full-disk-quarantines-intact-state.md) |
| Members behind a partition serve lower versions after `force-recover` | They are a majority that no message reaches. Stopping them would stop every healthy majority |
| Two forced recoveries that do not know of each other get their versions from the clock | Nothing else connects them. The clock [no longer decides](../cluster-ids.md) which one continues, and `--above-version` overrides it |
| Trained observations are deleted beyond 48 MB, or below 1 GB of free space | They are in a model on a majority. Only a forced recovery from a stale member needs them, and keeping them would let an absent member fill every disk |
| The restart rule holds only once no member runs 0.1.0 | That release cannot be changed |

Raising the version from the clock at every restart of a majority was considered, and not built. It needs a correct clock, and would hide the restore:
the views and observations since the backup would still be missing, under a higher version than the one that confirmed them.

**Verdict: impossible** for copies of data directories, by the first row. `cluster backup` writes a file instead, from which no node starts: `cluster restore` creates a new cluster id and a higher version.
Restoring it on every member gives each another id, so they form no majority (`BackupTest.restoresABackupFileAboveTheNamedVersion`).

**Test.** `BackupTest` runs the procedure with two and three members. It documents behavior that needed no change, and so never failed.
Its `keepsTheVersionIfEveryMemberStartsFromABackup` is expected to fail.
