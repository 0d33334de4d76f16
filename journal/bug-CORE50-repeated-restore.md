# CORE50: a second restore of one backup lowered the versions

**Found by** independent testing of backups and restores.

**Symptom.** One backup was restored twice within one to three minutes. The second `force-recover` continued at the same version as the first, which broke promise 4.

**Cause.** The first version of a recovery came from its generation's number: the current minute, or the backup's generation plus two.

**Fix.** The first version is the command's time, at a resolution of 60 ns, so it grows far faster than training raises it. If that is not above the known version,
the clock is behind, and the generation's number decides as before. The generation's id holds the rest of the minute instead of a random number, so no format changes.
Waiting for the next minute would also work, but would prolong each outage. Cost: none known.

**Limit.** After all disks are lost, nothing but a clock knows of an earlier recovery. See [KC20](bug-KC20-documented-losses.md).

**Test.** `BackupTest.restoresOneBackupRepeatedlyWithoutLoweringTheVersion`.
