# KA7: dictionaries, foreign engines and `external_tables` have their own snapshot

**Found by** a review of the snapshot protocol.

**Symptom.** A query saw a row of an external table without an earlier row of another table.

**Cause.** ClickHouse has no snapshot of another system, and shows no version of its data.

**Fix.** None is possible but a refusal of queries that are promised. Two reads of invisible changes return the same rows whether or not those rows ever existed together, so no protocol can tell the cases apart.
One such read is provable only if all other tables stay unchanged around it, as for `Buffer`, `Join` and `EmbeddedRocksDB` tables. That rule was implemented, and passed the test.
On a planner, beside an insert every 40 ms, a view with `dictGet` then got 40001 in 2 of 10 queries of a few tens of milliseconds, and a query of two unchanged `external_tables` in 10 of 10. Without the rule, all were answered correctly, so it was reverted.
These relations are like another backend, with which no common snapshot is promised either.

**Cost.** None.

**Test.** `ClickHouseRaceTest.readsAnExternalTableInTheSnapshotOfTheOthers`, which is expected to fail.

## Verdict

The text above describes 38670cd3. [Since then](../clickhouse-proofs.md): defined. Such a relation is read once, in a state of its own.

**Test.** `ClickHouseRaceTest.readsAnExternalTableOnceInItsOwnSnapshot`.
