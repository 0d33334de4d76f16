# USER20 (open): an unqualified name keeps reading a later schema of the search path

**Found by.** Independent testing of clients, views and access control.

**Symptom.** After `CREATE TABLE hr.prices`, `TABLE prices` read `org.prices` until the next discovery, for up
to `refresh_interval`.

**Cause.** A query verifies the definitions of the tables that it reads, but not the absence of those that its
search path skipped.

**Fix.** None yet. A discovery before each such query would add up to 2 s to it. An exact fix needs a cheap
test for a table's absence in every connector. Cost: none.

**Test.** `StaleCatalogTest.findsANewTableInAnEarlierSchemaOfTheSearchPath`, an expected failure.
