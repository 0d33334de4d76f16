# QRY41, QRY42 (open): the padding of an opaque column, and unnest of rows in FROM

**Found by.** Independent testing of the SQL fixes, by comparison with PostgreSQL 18.6. No fix was attempted.
Each test of `QueryLoweringTest` below is an expected failure.

| Id | Symptom | Cause, by reading | Test |
|---|---|---|---|
| QRY41 | `char(n)` with a nondeterministic collation loses its trailing spaces | An opaque column is read with `::text`, which strips them, unlike its output function | `keepsThePaddingOfAnOpaqueColumn` |
| QRY42 | `unnest` of an array of a table's rows in `FROM` has one column, not one per field | `FunctionTableBinder` does not expand a record | `expandsAnArrayOfRowsInFrom` |
