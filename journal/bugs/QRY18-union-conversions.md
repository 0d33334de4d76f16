# QRY18: a chain of UNION skipped intermediate conversions

**Found by.** Independent testing of the query core, by comparison with PostgreSQL 18.6.

**Symptom.** `numeric UNION ALL real UNION ALL float8` gave 0.2 instead of 0.20000000298023224. An inner `USING` join of
`numeric(8,2)` and `numeric` had the wrong side's scale.

**Cause.** Each operand was converted directly to the last type. The choice of the `USING` column ignored type modifiers.

**Fix.** Operands pass through the common type of each step, and `USING` takes the side that has exactly the common type.

**Cost.** None.

**Test.** `QueryLoweringTest.convertsTheOperandsOfAUnionStepByStep`.
