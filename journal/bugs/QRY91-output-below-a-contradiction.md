# QRY91: an unused output of a `MATERIALIZED` common table failed below a false condition

**Found by** independent testing of the partial fix of KA33.

**Symptom.** `WHERE id = $1` with NULL, or `id = 1 AND id = 2`, got 22012 from an unused output. PostgreSQL returns no rows.

**Cause.** The output was computed below every condition that has a column, but PostgreSQL folds some of those to false, and then reads nothing.

**Fix.** Computing it only in a statement without a condition did not suffice, so it is not computed at all ([QRY100](QRY100-unused-materialized-outputs.md)).
Cost: the query succeeds where PostgreSQL fails (KA33).

**Tests.** `QueryLoweringTest.computesNoOutputBelowAContradiction`; `failsOnAnUnusedOutputBelowACondition` is expected to fail.
