# REL9: a Merge table returned superseded rows

**Found by** independent testing of the relational connectors.

**Symptom.** Both versions of a row came from a Merge table over mixed Distributed tables, from a newly merged table, and from a table defined by `remote`.

**Cause.** One `ILLEGAL_FINAL` was taken to mean that no merged table needs FINAL, and no query verified the list of merged tables.

**Fix.** `TableResolver` resolves each merged table. If FINAL would reach one that rejects it, the tables are scanned separately. Each query verifies their list.
A filter on `_table` was tried instead; it does not keep FINAL from the other tables' shards.

**Cost.** Not measured.

**Test.** `ClickHouseClusterTest.readsFinalRowsOfAMergeTableOverDifferentEngines` and `readsFinalRowsOfANewMergedTableAndOfATableFunction`.
