# HIST721: a disk that synced every 2.5 s counted as hung

**Found by.** Independent testing of the clients' record, with delayed syncs.

**Symptom.** Members alternated between `READY` and `NO_QUORUM`, and queries got 57P03 "has completed no write for 4 seconds". 95c7bc85 answered them.

**Cause.** The probe of [HIST500](HIST500-member-with-a-hung-disk.md) waited for the newest batch, which can be queued behind a running sync. So it measured two syncs.

**Fix.** It waits for the oldest pending batch.

**Test.** `BatchWriterTest`.
