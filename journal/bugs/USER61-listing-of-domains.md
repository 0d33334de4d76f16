# USER61: beside an undiscovered backend, SQLAlchemy could not describe a composite column

**Found by.** Independent testing of the fix of USER29.

**Symptom.** `pandas.read_sql_table` got HV00N in 59 of 60 calls for a table of a healthy backend.

**Cause.** For an unknown type, SQLAlchemy lists all domains with `pg_constraint WHERE contypid != 0`. `CatalogScope`
could not limit that scan to a schema.

**Fix.** The condition excludes the constraints of all tables, so the scan counts as limited. Cost: none.

**Test.** `PartialCatalogTest.answersAListingOfDomainConstraints`.
