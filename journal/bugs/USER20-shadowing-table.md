# USER20: an unqualified name kept reading a later schema of the search path

**Found by.** Independent testing of clients, views and access control.

**Symptom.** After `CREATE TABLE hr.prices`, `TABLE prices` read `org.prices` until the next discovery, for up
to `refresh_interval`.

**Cause.** A query verified the definitions of the tables that it reads, but not the absence of those that its
search path skipped.

**Fix.** A new statement asks each skipped backend for the name (`Connector.searchRelations`), and waits for a discovery
if it exists. A prepared statement asks once per search path, as PostgreSQL resolves it once. A discovery with a narrow
filter was rejected as the test, because it changes the state of the lake and Neo4j connectors. A backend that is
unreachable, or silent for 3 s, counts as unchanged, so that its outage does not fail the queries of other backends.

**Cost.** One round trip per skipped backend: 4.6 instead of 2.6 ms for a look-up on a busy machine with a local PostgreSQL. None for qualified names and the default path.

**Open.** A new table of a backend that is silent for 3 s, as behind a full pooler, is missed until the next discovery. A trial without the timeout
raised the median of another backend's queries from 22 ms to 10.9 s behind a full pooler, although other queries must carry on. One that ran a discovery for each name that is
not served raised it from 44 ms to 1.5 s (see USER62). Both were reverted. A silent backend looks the same with and without the table, so
no answer that does not wait is exact (`StaleCatalogTest.findsANewTableOfABackendWhoseSearchIsBlocked`, an expected failure).

**Test.** `StaleCatalogTest.findsANewTableInAnEarlierSchemaOfTheSearchPath`, `bindsANewViewToANewTableInAnEarlierSchema`,
`readsALaterSchemaDuringAnOutageOfAnEarlierOne`, and `PostgresSetupTest.findsARelationByItsExposedName`.
