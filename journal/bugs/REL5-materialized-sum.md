# REL5: a SummingMergeTree lost a row with a MATERIALIZED sum

**Found by** independent testing of the relational connectors.

**Symptom.** `count(*)` was 1, while `SELECT *` returned 2 rows.

**Cause.** `ignore(*)` forces all columns into FINAL, but the asterisk omits MATERIALIZED ones.

**Fix.** The scan also names every column with a default expression.
A relation that declares only some summed columns lost rows in the same way. A Merge table or a materialized view is then replaced by scans of its targets. For a Distributed table,
`additional_table_filters` makes the shards read the missing columns; that filter does not reach the target of the other two. Reading `_part_data_version` was tried too: it is summed, so it also keeps the rows that FINAL must drop.
Without table filters, no statement on a Distributed table can name a column that it lacks, so the table is refused, as is a relation on a shard that lacks one.

**Cost.** Those refusals. Queries of such a Merge table or materialized view are retried after an insert, if they have several reads. Any `ALTER` of a summing table below another relation restarts its running queries. Not measured.

**Test.** `ClickHousePruningTest.keepsARowWhoseMaterializedSumIsNotZero`, and `keepsARowWhoseUndeclaredSumIsNotZero`, `refusesUndeclaredSumsOnShardsForAReadOnlyUser` and `noticesANewUndeclaredSum` in `ClickHouseDerivedRelationTest`.
