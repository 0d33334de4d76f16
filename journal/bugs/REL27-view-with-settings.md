# REL27: a view with a SETTINGS clause was not served under `readonly = 1`

**Found by** independent testing of the ClickHouse connector.

**Symptom.** The view was unserved with "Cannot modify 'final' setting in readonly mode".

**Cause.** The discovery sent `EXPLAIN AST` and the view's text, and ClickHouse applied the trailing clause to that statement.

**Fix.** The text is explained as a subquery. A view that enables `skip_unavailable_shards` stays refused for that user, also over a Distributed table: a shard can be down only during its statement.

**Cost.** None.

**Test.** `ClickHouseDerivedRelationTest.followsAViewWithASettingsClause` and `refusesAViewThatCanSkipShardsForAReadOnlyUser`.
