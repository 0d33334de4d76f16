# QRY1331: nested NULLIF or a wide aggregation kept Neo4j busy for seconds to minutes

**Found by.** Independent testing of the backend engines. The search for the same mistake added the sort.

**Symptom.** Eight nested NULLIF calls over 20,000 relationships took 5 to over 10 s. A pushed aggregation with hundreds of keys or aggregates still used a core a minute after its timeout. A sort by 200 keys exceeded a timeout of 10 s.

**Cause.** The analyzer expands `NULLIF(x, y)` to a CASE that repeats `x`, so the Cypher had 256 guarded reads of the property. Nothing bounded the items of an aggregation or a sort, and Neo4j's compiler ignores a termination.

**Fix.** The translation binds `x` once; the query now takes 0.13 to 0.28 s. An aggregation or a sort with over 64 items runs in Shunter.
A chain of 20 NULLIF calls still gets 54001, by the documented limit of repeated nodes. Other repeated operands are QRY1521.

**Cost.** An aggregation with over about 32 sums reads its input rows from Neo4j.

**Test.** `Neo4jPatternTest.readsTheOperandOfNestedNullIfOnce` and `declinesAnAggregationOrSortWithTooManyItems`.
