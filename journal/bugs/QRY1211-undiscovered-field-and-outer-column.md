# QRY1211, QRY1533: an undiscovered field does not hide an outer column or an alias (open)

**Found by.** A lead from independent testing of the engines (QRY1211), and independent testing of the failed attempt below (QRY1530 to QRY1533).

**Symptom.** One of 3,000 rows in MongoDB or Neo4j gains the field `z`. `(SELECT count(*) FROM t WHERE z = 7)` reads an outer query's `z`, and `GROUP BY z` an alias, until a sample or another query has found the field.
`NATURAL JOIN` and `ROW(a.*) = ROW(b.*)` ignore it too (QRY1533). That is the answer for the committed columns, but not for the data.

**Cause.** Only a name that resolves to nothing starts a search.

**Failed attempt.** Commit 2f05533a recorded each name that passes an inferred table on its way to an outer column or an alias, and each `IS NOT NULL` of a row. Every execution first scanned the table for such a field, for up to 5 s per name.
That gave the right answers on small tables, and was undone for three regressions:

- QRY1530: on 3,000,000 MongoDB documents, an indexed correlated subquery took 2.8 s instead of 24 ms, and a `GROUP BY` of three constant aliases 6.7 s instead of 10 ms, in every execution.
- QRY1531: the scans ran outside the backend's queue and outlived their queries. 120 sessions caused 123 operations at once, and delayed another user's look-up by over 1.5 s.
- QRY1532: queries of views, whose columns are fixed, scanned too.

The last two could be repaired, but the first is inherent: only a scan of the whole table proves that a field is absent, and the proof ends with the next write.
The answer also stayed wrong for any table whose scan exceeds the limit. The alternative is to refuse every unqualified outer reference and `GROUP BY` alias over an inferred table, which are ordinary SQL.
`t.z` starts the search, and declared `columns` have no such bug.

**Tests.** `UndiscoveredFieldTest.prefersTheFieldToAnOuterColumnOrAnAlias` and `comparesTheFieldInANaturalJoinOrARow` are expected failures.
