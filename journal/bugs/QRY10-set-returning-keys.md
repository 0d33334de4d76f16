# QRY10: set-returning keys formed a cross product

**Found by.** Independent testing of the query core, by comparison with PostgreSQL 18.6.

**Symptom.** `SELECT unnest(a), unnest(b), count(*) ... GROUP BY 1, 2` had a group for every pair of elements. So did two such
keys of windows.

**Cause.** Each key added its own `Expand` when it was computed.

**Fix.** The calls of all grouping keys, and then those of all window keys, are attached in step, by nesting level.

**Cost.** None.

**Test.** `QueryLoweringTest.expandsSetReturningKeysInStep`.
