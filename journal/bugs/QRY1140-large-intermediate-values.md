# QRY1140: an expression with small results got 53200

**Found by.** Independent testing of the overload fixes. 95c7bc85 and c60665fa have it too.

**Symptom.** `SELECT max(md5(repeat(v, 40)))` over pulled rows of 92 characters got 53200 with six or more cores and a heap of 1 GB. `sum(length(repeat(v, 400)))` got it with any heap.

**Cause.** Each call is evaluated for a whole batch before the next, so every thread held 4,096 intermediate texts, or 30 MB.

**Fix.** `SlicingEvaluator` repeats such an expression on an eighth of the rows at a time once one call's results exceed 4 MB, or after 53200, down to single rows.

**Failed attempt.** With slices only after 53200, the threads still filled the query's memory, and a reservation outside the expression failed in one of three queries.

**Cost.** Up to 4 MB of a batch's values are computed again for each division. A volatile expression cannot be repeated, and keeps the old limit.

**Test.** `IntermediateValueTest`. On real processes with eight processors, four such queries over up to 400,000 rows all failed before, and equal PostgreSQL's answers now.
