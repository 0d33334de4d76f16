# QRY8: the operand of IN (SELECT ...) was evaluated for excluded rows

**Found by.** Independent testing of the query core, by comparison with PostgreSQL 18.6.

**Symptom.** `CASE WHEN s ~ '^[0-9]+$' THEN s::integer IN (SELECT ...) END` failed with 22P02. So did a shared volatile value that
can fail, as in `NULLIF(a / b + random(), 2)`.

**Cause.** The mark join, and the projection of a shared value, evaluated it for every row.

**Fix.** Both get the guard of their occurrences ([QRY1](QRY1-repeated-subquery-guard.md)).

**Cost.** Not measured.

**Test.** `QueryLoweringTest.guardsTheOperandOfASubqueryTest`.
