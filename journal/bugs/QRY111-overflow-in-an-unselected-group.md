# QRY111: a correlated float aggregate overflowed on a group that no outer row selects

**Found by** independent testing of SQL results.

**Symptom.** `SELECT id, (SELECT sum(x) FROM f WHERE g = o.id) FROM o` got 22003 if a group of `f` without a match in `o` overflowed. PostgreSQL answers.

**Cause.** `CorrelationPuller` aggregates all groups before the join. It checked that no expression can fail, but not the aggregate itself.

**Fix.** The lazy template that follows an overflow uses a domain join for an aggregate or window function with a float, interval or money result, which computes only the outer rows' groups.
The ordinary template is unchanged.

**Cost.** A query with such a subquery and a real overflow runs once more before it fails. Not measured.

**Test.** `QueryLoweringTest.ignoresAnOverflowInAGroupThatNoOuterRowSelects`.
