# USER5: a view read another table after its own was dropped

**Found by.** Independent testing of clients, views and access control.

**Symptom.** With `search_path = hr, org`, a view over `rates` and `org.rates` joined `org.rates` with itself
after `hr.rates` was renamed.

**Cause.** `FromBinder` went on to the next schema of the stored search path if a recorded dependency was
missing, and accepted another dependency of that name.

**Fix.** The first schema that has a dependency of the name decides, and a missing relation gets 42P01.
A `regclass` literal is qualified with the view's search path instead of the reader's. Cost:
none.

**Test.** `StaleCatalogTest.keepsAViewFromReadingALaterSchemaOfItsSearchPath`.
