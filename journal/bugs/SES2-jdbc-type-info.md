# SES2: beside an undiscovered backend, pgJDBC's getTypeInfo() got HV00N

**Found by.** Independent testing of the fix of USER29.

**Symptom.** Until every backend had been reachable once, JDBC tools could not list the types.

**Cause.** The driver looks up each row type's relation in `pg_class`, and `CatalogScope` took that scan for a listing of all relations.

**Fix.** A scalar subquery on `oid = typrelid` counts as limited, since it only describes rows of `pg_type`, whose listing is served. Cost: none.

**Test.** `PartialCatalogTest.listsTheTypesForJdbc`.
