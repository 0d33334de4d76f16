# QRY1211: an undiscovered field did not hide an outer column or an alias (partly open)

**Found by.** A lead from independent testing of the engines.

**Symptom.** One of 3,000 rows in MongoDB or Neo4j gains the field `z`. `(SELECT count(*) FROM t WHERE z = 7)` read an outer query's `z`, and `GROUP BY z` an alias, until a sample or another query had found the field.

**Cause.** Only a name that resolves to nothing started a search.

**Fix.** The binder records each name that passes an inferred table on its way to an outer column or an alias. Each execution first scans that table for the field, as does `CREATE VIEW`.

- An alias counts only if its entry is valid without that key. In the usual `SELECT date(at) AS day ... GROUP BY day`, a field `day` could only cause 42803, so nothing is scanned.
  For the same reason, a name of another table in the same `FROM` (42702) starts no scan. Nor does the name of a whole row.
- The search of an unknown column was not reused. It also makes a column `owner_id` of a field inside the `jsonb` column `owner`, which would have captured a correct outer reference.

**Cost.** One scan of the table per name and execution, which concurrent executions share; not measured. Qualified names and declared columns avoid it.

**Open.** Only a whole scan proves that a field is absent, and the proof ends with the next write. If the scan takes over 5 s, the choices are to wait for it in each execution, to refuse an ordinary correlated subquery,
or to answer by the committed columns. Shunter answers, and omits that scan for a minute. A field that is written between the scan and the query's read counts from the next execution.

**Tests.** `UndiscoveredFieldTest`, `MongoAbsentFieldTest` and `InferredColumnCheckTest.listsOnlyTheAbsentFieldsThatGiveAnotherAnswer`.
`MongoAbsentFieldTest.findsTheFieldInATableWhoseScanTakesOverFiveSeconds` is an expected failure.
