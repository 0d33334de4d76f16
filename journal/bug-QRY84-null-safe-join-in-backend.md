# QRY84: a plan for `EXCEPT` can take minutes (open)

**Found by** independent testing of the SQL fixes, under load.

**Symptom.** `EXCEPT` over nullable text of two PostgreSQL backends, with 200,000 and 150,000 rows, had no answer after 104 s instead of 1 s.

**Cause.** Probably this, from the backend's running statements: a plan sends one table to the other backend and joins with `IS NOT DISTINCT FROM`.
PostgreSQL cannot hash that, and the planner does not cost it as a nested loop.

**Fix.** None attempted. The answers are right.

**Test.** `QueryLoweringTest.sendsNoTableForANullSafeJoin` is expected to fail.
