# QRY41, QRY42: the padding of an opaque column, and unnest of rows in FROM

**Found by.** Independent testing of the SQL fixes, by comparison with PostgreSQL 18.6.

| Id | Symptom | Cause | Test in `QueryLoweringTest` |
|---|---|---|---|
| QRY41 | `char(n)` with a nondeterministic collation loses its trailing spaces | An opaque column is read with `::text`, which strips them, unlike its output function | `keepsThePaddingOfAnOpaqueColumn` |
| QRY42 | `unnest` of an array of composite values in `FROM` had one column, not one per field | `FunctionTableBinder` did not expand a record | `expandsAnArrayOfRowsInFrom` |

**Fix of QRY42.** A function in `FROM` whose result has named fields gives one column per field. Cost: a stored view that selects `*`
from such a function must be created again.

**Fix of QRY41.** Such a column, or an array of it, is read through its output function. Its casts, in Shunter and in the backend, are those of
`char(n)`, so `code::text` has no padding. Cost: none.
