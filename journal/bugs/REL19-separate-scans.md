# REL19: the UNION for a Merge table lost computed columns

**Found by** independent testing of the ClickHouse fixes.

**Symptom.** An ALIAS column of the Merge table was 0, and `count(*)` missed a row whose only nonzero sum was `MATERIALIZED`.

**Cause.** The UNION used the type's default for a column that a merged table lacks. Its asterisk omitted `MATERIALIZED` columns, so that FINAL did not see their sums.

**Fix.** The UNION evaluates the Merge table's ALIAS expressions, also over a stored column of that name, as ClickHouse does. `COLUMNS('.*')` replaces the asterisk.

**Cost.** Not measured.

**Test.** `ClickHouseDerivedRelationTest.computesTheAliasColumnsOfAMergeTableWithSeparateScans` and `keepsARowWithOnlyAMaterializedSumInSeparateScans`.
