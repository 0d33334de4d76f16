# QRY923: `LIMIT 0` waited for a discovery of the whole lake

**Found by.** Independent testing of the fix of [QRY741](QRY741-limit-of-zero.md), which caused it. No release has it.

**Symptom.** Beside 30,000 files of other tables, each `LIMIT 0` on a table of one file took about 4 s instead of 10 ms.

**Cause.** A plain Parquet table has no definition to compare, so the query started a discovery of its backend.

**Fix.** That part is undone, since tools send such a query for each table. The check now lists only the tables of the query.

**Test.** None for the time.
