# REL25: a text search through a Merge table lost rows

**Found by** independent testing of the fix of REL17.

**Symptom.** A view with `hasAllTokens` on a Merge table returned one of three rows.

**Cause.** Below a Merge table, the preprocessor of a text index applies only with `query_plan_direct_read_from_text_index`. The scan restored only `use_skip_indexes`.

**Fix.** The scan restores both.

**Cost.** None.

**Test.** `ClickHouseDerivedRelationTest.searchesATextIndexBelowAMergeTable`.
