# QRY29: NOT MATERIALIZED evaluated a volatile backend view once per reference

**Found by.** Independent testing of the SQL fixes, by comparison with PostgreSQL 18.6.

**Symptom.** The self-join of such a common table on the view's `random()` column was empty.

**Cause.** The hint was ignored only for a volatile function that Shunter can see.

**Fix.** It is also ignored for a common table that reads a relation whose rows are not stored.

**Cost.** Only the filters that all references have reach a backend's view through such a common table. Not measured.

**Test.** `QueryLoweringTest.evaluatesACommonTableOnAVolatileViewOnce`, and `GeneratedViewQueryTest`.
