# CORE50, CORE54: forced recoveries within minutes were in the wrong order

**Found by** independent testing of backups and restores.

**Symptom.** One backup was restored twice within one to three minutes, and the second `force-recover` continued at the same version as the first (CORE50).
After three recoveries within a minute and then a restore, a returning member superseded the restored cluster, and no planner served (CORE54).

**Cause.** A recovery's generation and first version came from the current minute, or from the known generation plus two, which could be ahead of the clock.

**Fix.** The generation, and with it the first version, epoch and term, is the command's time at a resolution of 60 ns. If that is not above the known ones,
the clock is behind, and the known generation plus two applies. The generation's id holds the rest of the minute instead of a random number, so no format changes.
The first attempt took only the version from the time, and left CORE54. Cost: none known.

**Limit.** After all disks are lost, nothing but a clock knows of an earlier recovery. See [KC20](KC20-documented-losses.md).

**Tests.** `BackupTest.restoresOneBackupRepeatedlyWithoutLoweringTheVersion` and `keepsARestoreWhenAMemberOfEarlierRecoveriesReturns`.
