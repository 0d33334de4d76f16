# QRY12: the ORDER BY of a common table was dropped

**Found by.** Independent testing of the query core, by comparison with PostgreSQL 18.6.

**Symptom.** After `WITH latest AS (... ORDER BY t DESC)`, `string_agg`, `row_number() OVER ()`, `DISTINCT ON` and `LIMIT` saw
another order.

**Cause.** The reader was bound while its input was still a reference without an order, and the sort was pruned after inlining.

**Fix.** Each use of a sorted common table sorts by the definition's keys, which are hidden columns; `ColumnPruner` removes the
sorts that nothing needs. The order also passes through set-returning functions, and breaks the ties of `DISTINCT ON`. The order
after `UNION ALL` or a join stays open. PostgreSQL's manual says of the first that "there is no guarantee that this is the order
in which the rows are actually returned" (Combining Queries).

**Cost.** A common table with `ORDER BY` and `LIMIT`, or one that is used twice, can be sorted again. Not measured.

**Test.** `QueryLoweringTest.passesTheOrderOfACommonTableOn`.
