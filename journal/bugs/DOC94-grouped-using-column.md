# DOC94: no search for fractions under `GROUP BY` of a `USING` column's narrower input

**Found by** independent testing of the MongoDB fixes.

**Symptom.** `SELECT price / 2 FROM (SELECT 7 AS price) a LEFT JOIN items USING (price) GROUP BY a.price` was 3 instead of 3.5 until a query read the fraction.

**Cause.** `GroupingPlanner` replaces the merged column with a cast of the grouping key, which lacked the merged column's type dependencies.

**Fix.** The key gets them. Cost: a division of the key itself also searches both inputs, if the query uses the merged column.

**Test.** `InferredColumnCheckTest.findsAUsingColumnWhenGroupingByItsNarrowerInput`.
