# QRY30: arrays of regclass and regtype printed numbers, and rejected names

**Found by.** Independent testing of catalog queries, by comparison with PostgreSQL 18.6.

**Symptom.** `array_agg(atttypid::regtype)` gave `{23}`, and `'{sales.orders}'::regclass[]` got 22P02.

**Cause.** Only the casts of scalars used the catalog; the text form of arrays and records treated such elements as `oid`.

**Fix.** An array or record with such elements is converted through the same type with text elements. The cost was not measured.

**Test.** `QueryLoweringTest.namesTheObjectsInArraysAndRecords`.
