# QRY1211: an undiscovered field does not hide an outer column or an alias

**Found by.** A lead from independent testing of the engines.

**Symptom.** One of 3,000 rows in MongoDB or Neo4j gains the field `z`. `(SELECT count(*) FROM t WHERE z = 7)` reads an outer query's `z`, and `GROUP BY z` an alias, until a sample or another query has found the field.
That is the answer for the committed columns, but not for the data.

**Cause.** Only a name that resolves to nothing starts a search.

**Open.** No fix was built. Only a scan of the whole table proves that a field is absent, and the proof ends with the next write.
So each execution of any `GROUP BY` alias or unqualified outer reference over such a table would need that scan, and a refusal if it takes over 5 s. `t.z` starts the search.

**Test.** `UndiscoveredFieldTest.prefersTheFieldToAnOuterColumnOrAnAlias` is an expected failure.
