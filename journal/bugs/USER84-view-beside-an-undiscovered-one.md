# USER84: beside a view of an undiscovered backend, clients could not describe the schema's other views

**Found by.** Independent testing of clients, views and access control.

**Symptom.** `pandas.read_sql_table` of a healthy view got HV00N.

**Cause.** `CatalogCompleteness` required the columns of every relation in a schema that the query names.

**Fix.** If the query also selects relations by name, with `=` or `IN`, only those are required. Cost: none.

**Test.** `PartialCatalogTest.describesAViewBesideOneOfTheMissingBackend`.
