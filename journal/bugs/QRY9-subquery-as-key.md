# QRY9: an expression with a subquery did not match its repetition

**Found by.** Independent testing of the query core, by comparison with PostgreSQL 18.6.

**Symptom.** Repeated in `GROUP BY`, `DISTINCT ON` or `ORDER BY`, it gave 42803 or 42P10. Under `ROLLUP`, subtotal rows showed its
value instead of NULL.

**Cause.** Each occurrence has its own placeholder column, and keys were compared by those.

**Fix.** `ExpressionMatcher` compares placeholders by a canonical copy of their plans. Occurrences keep their own joins, so guards
are unaffected. Numbers and times match by value, and a merged `USING` column is derived from its grouped inputs. `x IN (1)` matches `x = 1`.
As in PostgreSQL, subqueries with different table aliases do not match. A `TABLESAMPLE` is a relation of the whole
statement with an id of its own, so the canonical copy includes the definitions of the samples that the subquery reads.

**Cost.** Not measured.

**Test.** `QueryLoweringTest.matchesRepeatedExpressionsWithSubqueries` and `matchesARepeatedSubqueryWithASample`.
