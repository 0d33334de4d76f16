# QRY1331: nested NULLIF kept Neo4j busy for seconds

**Found by.** Independent testing of the backend engines. The wide aggregations of the same report remain open as QRY1520.

**Symptom.** Eight nested NULLIF calls over 20,000 relationships took 5 to over 10 s.

**Cause.** The analyzer expands `NULLIF(x, y)` to a CASE that repeats `x`, so the Cypher had 256 guarded reads of the property.

**Fix.** The translation binds `x` once; the query now takes 0.13 to 0.28 s.
A chain of 20 NULLIF calls still gets 54001, by the documented limit of repeated nodes. Other repeated operands are QRY1521.

**Test.** `Neo4jPatternTest.readsTheOperandOfNestedNullIfOnce`.
