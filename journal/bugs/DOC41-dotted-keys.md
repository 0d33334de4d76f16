# DOC41: many dotted keys broke `SELECT *` and hid later MongoDB fields

**Found by.** Independent testing of the fix of KA19.

**Symptom.** With host names as top-level keys, `SELECT *` got XX000. With over 1,600 of them, a new ordinary field got 42703.

**Cause.** One such column made a scan an aggregation with a check per column, for which the planner found no placement at
1,000 columns. These columns also used up the table's 1,600.

**Fix.** A scan of such columns is a `find`, whose documents the decoder checks. Samples add at most 64 of them, as for the
keys of a subdocument; a query that names another one adds it. Cost: that `find` fetches whole documents; not measured.

**Test.** `MongoInferredRareFieldTest.servesACollectionWithDottedKeys`.
