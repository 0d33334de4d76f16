# REL83: under readonly = 1, a view over shards gets 40001 beside inserts

**Found by** independent testing of the ClickHouse connector.

**Symptom.** Beside 12 inserts per second on two shards, 6 of 7 queries that read such a view once got 40001. 98c91eca answered 75 of 75, but gave wrong answers to queries with two reads.

**Cause.** Shards are read at different moments, so even one statement needs a pin. This user cannot send `additional_table_filters`, which alone reaches below a view.
An assertion precedes the scan, and the final reading of the parts cannot tell whether an insert came before or after a shard's read.

**Fix.** If the view is one SELECT of one `Distributed` table, a statement has the view's query in its place, with the pin as its `PREWHERE` clause. The table stays in its FROM clause, so names, asterisks and keys work as in the view,
unlike in [the earlier rewriting](REL80-inlined-views.md). `DESCRIBE` must give the view's columns, and the view must have no row policy or definer. Beside inserts that alternate between two shards at intervals of 0.1 s, a planner then answered 157 of 157 queries in 20 s; before, 69 of 70.
Cost: one `DESCRIBE` per definition, and without the grant on `system.row_policies`, one `EXPLAIN` per query. Not measured.

**Open** for joins, subqueries and nested views, since `PREWHERE` reaches only the first table of one SELECT, and for tables with an index or a projection, since a condition on parts can select a projection.
Tables that need `FINAL` are excluded too.
Dropping the verification was rejected: an answer could have a later insert on one shard without an earlier one on another.

**Test.** `ClickHouseClusterTest.readsAViewOverShardsBesideInsertsAsAReadOnlyUser` and `readsOtherViewsOverShardsByNameAsAReadOnlyUser`, and `ClickHouseDerivedRelationTest.appliesTheRowPolicyOfAViewOverShards`.
`ClickHouseClusterTest.readsANestedViewOverShardsBesideInsertsAsAReadOnlyUser` is an expected failure.

## Verdict

The text above describes 38670cd3. [Since then](../clickhouse-proofs.md): refuse with 40001, naming `readonly = 2`. The view stays served, since its answers between inserts are proved.

**Test.** `ClickHouseClusterTest.namesTheRemedyForANestedViewOverShardsBesideInserts`.
