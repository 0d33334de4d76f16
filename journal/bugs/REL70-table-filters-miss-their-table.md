# REL70: a pin in a table filter missed its table, or reached another

**Found by** experiments on the hypothesis that a view with `SETTINGS limit` hides its sources. It does not: its syntax tree is complete, and pins and filters work.

**Symptom.** A view saw a later insert if it had its own `additional_table_filters`, or if it read a Merge table or a materialized view over shards with `version_columns`.
A view of a local table and of `cluster()` or `remote()` lost the rows of the shards' tables with the same name.

**Cause.** A view's own setting replaces the statement's. Shards receive the setting too, so a local pin is guarded by `shardNum() = 0`. The guard was missing for a table function, and disabled the pins that shards must evaluate.

**Fix.** The sources of a view with that setting are checked by a subquery. Every statement that may read another server has the guard, except on the pins of relations that forward to shards.

**Cost.** An insert below a view with that setting causes a retry. Not measured.

**Test.** `ClickHouseDerivedRelationTest.noticesAnInsertBelowAViewWithItsOwnTableFilter`. `ClickHouseClusterTest.keepsALocalPinFromTheShardsOfATableFunction` and `hidesAnInsertBelowAViewOfAVersionedForwardingTable`.
