# USER23 = CORE13: a planner that started during an outage had a partial catalog

**Found by.** Independent testing of clients, and of the cluster.

**Symptom.** `information_schema` and `to_regclass` omitted the unreachable backend's tables without an error.
`CREATE OR REPLACE VIEW` could drop and retype the columns of a view over them.

**Cause.** Only the binder checked for undiscovered backends, and a view that could not be analyzed counted as
having no columns.

**Fix.** Name lookups and `OR REPLACE` get HV00N, and the stored column names of an invalid view must stay.
`CatalogCompleteness` refuses listings. Refusing all of them would break clients of healthy backends, and the
first fix, which answered any query that named another schema, was partial for `<>`, `OR`, unions and subqueries.
`CatalogScope` instead proves for each scan that conditions and joins on OIDs limit it to discovered schemas.
Exception: a query with a backend type's OID is answered with the warning, because drivers look up types recursively.
Cost: other listings fail until the backend responds.

**Test.** `PartialCatalogTest`, and
`StaleCatalogTest.keepsTheColumnsOfAViewWhoseTableWasDropped`.
