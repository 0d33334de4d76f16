# USER11: `CREATE VIEW` expanded `*` from a stale catalog

**Found by.** Independent testing of clients, views and access control.

**Symptom.** A view that was created within 30 s after `ALTER TABLE ... ADD COLUMN` permanently lacked the
column.

**Cause.** Table definitions were verified only when a query ran in the backend, and `CREATE VIEW` runs none.

**Fix.** `SessionAnalysis.discoverViewTables` has the view's backends discovered, and analyzes the query again.
A query with `*`, a whole row or a natural join waits for that discovery, and fails with HV00N if it fails;
inferred columns are a sample anyway, so their wait stays bounded by 10 s. Cost: one discovery per `CREATE
VIEW`, which starts up to 2 s after the previous one.

**Test.** `StaleCatalogTest.expandsAStarToTheCurrentColumns`, `storesNoViewWhoseTablesCannotBeRead`.
