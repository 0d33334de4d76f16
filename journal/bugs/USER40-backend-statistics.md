# USER40: a pattern revealed the values of hidden rows through PostgreSQL's statistics

**Found by.** Independent testing of views and access control.

**Symptom.** `name LIKE 'merg%\'` on a view failed with 22025 exactly if a hidden row's name started with `merg`.

**Cause.** The `LIMIT` of a view's barrier stops PostgreSQL's executor, but not its estimator, which applies the operator
to the most common values and the histogram of the column below.

**Fix.** A barrier outputs text, binary, JSON, array and other boxed columns as `coalesce(column)`, which has no statistics.
That covers every operator and clause above it. Refusing patterns that end in an escape character would have covered one error.

**Cost.** PostgreSQL estimates joins and groups on such columns above a barrier with its defaults. Not measured.

**Test.** `HiddenValuesTest.revealsNoHiddenRowThroughTheBackendsStatistics`.
