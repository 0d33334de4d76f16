# REL20: a view's own settings skipped a shard

**Found by** independent testing of the ClickHouse fixes.

**Symptom.** A view over `cluster()` with `SETTINGS skip_unavailable_shards = 1` returned half its rows while a shard was down.

**Cause.** The view's clause takes precedence over the statement's, and no token query reaches the shards of a table function.

**Fix.** Every statement sets `max_skip_unavailable_shards_ratio` to 0.000001, so that skipping any shard fails. If the user cannot set it, such a view is not served.
A view's own overflow modes remain part of its definition.

**Cost.** The refusal for read-only users. One more setting per statement; not measured.

**Test.** `ClickHouseClusterTest.failsIfAViewWouldSkipAnUnreachableShard` and `ClickHouseDerivedRelationTest.refusesAViewThatCanSkipShardsForAReadOnlyUser`.
