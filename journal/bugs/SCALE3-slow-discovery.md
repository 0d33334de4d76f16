# SCALE3: a new table "does not exist" while a discovery is slow

**Found by.** Independent testing of large catalogs.

**Symptom.** With 10,000 PostgreSQL tables, a new table got 42P01, and look-ups got 40001 after `ADD COLUMN`.

**Cause.** An unknown or changed name starts a discovery of the whole backend. `BackendRegistry.refreshTables` waits 3 s for it, and its callers take the timeout for an unchanged catalog.

**Fix.** The statement waits until the discovery ends, the backend becomes unavailable, or its own timeout. So does a first Describe that has found a change.
For an unknown table, it asks the backend for the name after the 3 s, and gets 42P01 at once if there is none. If that name may exist and the discovery fails, it gets HV00N.

**Cost.** An error that a schema change could explain, such as a misspelled column, is reported only after up to two discoveries. Reading only the named tables would shorten that, and was not built.

**Later.** A statement now [reads only the tables that it names](../catalog-per-table.md), which removes that cost.

**Tests.** `StaleCatalogTest.waitsForASlowDiscovery*`, `reportsAnAbsentTableDuringADiscoveryAndTimesOutForANewOne` and `reportsTheOutageInsteadOfAnUnknownTable`.
