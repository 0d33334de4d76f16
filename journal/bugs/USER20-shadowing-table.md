# USER20: an unqualified name kept reading a later schema of the search path

**Found by.** Independent testing of clients, views and access control.

**Symptom.** After `CREATE TABLE hr.prices`, `TABLE prices` read `org.prices` until the next discovery, for up
to `refresh_interval`.

**Cause.** A query verified the definitions of the tables that it reads, but not the absence of those that its
search path skipped.

**Fix.** A new statement asks each skipped backend for the name (`Connector.searchRelations`), and waits for a discovery
if it exists. A prepared statement asks once per search path, as PostgreSQL resolves it once. A discovery with a narrow
filter was rejected as the test, because it changes the state of the lake and Neo4j connectors.

**Cost.** One round trip per skipped backend: 4.6 instead of 2.6 ms for a look-up on a busy machine with a local PostgreSQL. None for qualified names and the default path.

**Verdict: refused.** A silent backend looks the same with and without the table, and at first counted as unchanged. Now a backend that is unreachable, or
silent for 3 s, gives HV00N, since the name needs it (P5). Waiting instead took a median of 10.9 s behind a full pooler.

A name that the search reports, but that is no table, was remembered as absent (USER62), so a later table of that name was missed. That memory is deleted:
each new statement waits for a discovery, and gets the exact answer. USER62 measured 743 instead of 44 ms for that. A refusal was rejected, because the
error path runs a discovery too, and because a search may report names that do not exist. A relation that the discovery lists as not served raises its reason.

**Test.** `StaleCatalogTest.findsANewTableInAnEarlierSchemaOfTheSearchPath`, `bindsANewViewToANewTableInAnEarlierSchema`, `findsANewTableWhoseNameAnotherObjectHad`,
`refusesAnUnqualifiedName*`, and `PostgresSetupTest.findsARelationByItsExposedName`.
