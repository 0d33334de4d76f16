# QRY741: `LIMIT 0` returned the columns from before a DDL statement

**Found by.** Independent testing of clients and schema changes. 95c7bc85 has it too.

**Symptom.** `SELECT * FROM t LIMIT 0` had the old columns until the next poll, and succeeded on a dropped table.

**Cause.** Scans verify their tables, and `LimitOperator` does not run its input for a count of 0.

**Fix.** Such a query first makes the check of a [first Describe](USER13-description-before-execution.md). For a plain Parquet table, it lists that table and compares its columns; a discovery of the backend was [too slow](QRY923-limit-of-zero-lists-the-lake.md).
Running the input until its first row was rejected: tools wrap whole reports in `LIMIT 0`. Inferred tables have only the sample that precedes every `*`.

**Cost.** One request per backend, or one listing per plain table, which other checks of that backend wait for. After 3 s, the cached columns are returned. Not measured.

**Tests.** `NewColumnTest.returnsTheCurrentColumnsWithALimitOfZero` and `returnsTheCurrentLakeColumnsWithALimitOfZero`, `StaleCatalogTest.findsADroppedTableWithALimitOfZero`.
