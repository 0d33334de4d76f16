# QRY71: `max` and `min` of rows got 42883

**Found by** independent testing of the row types of tables.

**Symptom.** `SELECT max(t) FROM t` failed as if the function did not exist. PostgreSQL 18 answers it.

**Cause.** The overloads for `record`, which are new in that version, were missing.

**Fix.** They exist, and return an anonymous `record` with the argument's fields. No backend evaluates them. Cost: none.

**Test.** `QueryLoweringTest.findsTheExtremaOfRows`.
