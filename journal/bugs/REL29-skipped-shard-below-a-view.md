# REL29: a view skipped a shard through another view

**Found by** independent testing of the fix of REL20.

**Symptom.** Under `readonly = 1`, with a shard down, a view returned 1,000 of 2,000 rows.

**Cause.** The refusal needed `skip_unavailable_shards` and the table function in the text of one view, but a setting also applies to the views below.

**Fix.** For a user who cannot forbid skipped shards, every view that enables the setting is refused.

**Cost.** That includes a view which reads no shard.

**Test.** `ClickHouseDerivedRelationTest.refusesAViewThatCanSkipShardsForAReadOnlyUser`.
