# USER29: after a start during one backend's outage, clients could not describe the others' tables

**Found by.** Independent testing of the session fixes.

**Symptom.** `pandas.read_sql`, `\dt` and `\d staff` got HV00N for a backend outside the search path, and so did the
description of a table whose name began with that backend's name, and of a temporary view.

**Cause.** The fix of USER23 took every word of every literal for a schema, and ignored the search path.

**Fix.** `CatalogConditions` reads the running query's plan. A filter with the conjunct `pg_table_is_visible` limits the
query to the search path. A value that is compared only with the name of a table or column names no schema. A temporary
view's OID restricts a query like any other.
Cost: none while all backends are discovered.

**Test.** `PartialCatalogTest.answersWhatIsLimitedToTheSearchPathOrNamesNoMissingSchema`.
