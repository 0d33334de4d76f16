# QRY1: a repeated subquery was NULL outside its first guard

**Found by.** Independent testing of the query core, by comparison with PostgreSQL 18.6.

**Symptom.** `(region, (SELECT ...)) IN ((1, 'paid'), (2, 'paid'))` found only the rows of region 1. `BETWEEN` over rows and
`BETWEEN SYMMETRIC` lost rows too.

**Cause.** The binder repeats such an operand, but `PlanBuilder` joined the subquery under the condition of its first occurrence
alone.

**Fix.** `Occurrences` collects the guards of all occurrences, across the conjuncts of a filter, and the join takes their
disjunction. A condition that needs a subquery which is not yet joined is left out, and with it the later conditions that it may
protect from errors. Such a guard is weaker than PostgreSQL's order of evaluation: it can let a subquery fail for a further row,
but cannot change a value.

**Cost.** Not measured.

**Test.** `QueryLoweringTest.evaluatesARepeatedSubqueryForEveryOccurrence`.
