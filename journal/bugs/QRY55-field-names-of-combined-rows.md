# QRY55: combined rows all had the field names of one operand

**Found by** independent testing of SQL answers.

**Symptom.** After `UNION ALL`, `CASE`, `COALESCE` or `ARRAY` over rows of subqueries, `to_json` gave every row the keys of one operand.
The rows that `SEARCH` and `CYCLE` add had the keys `f1`, `f2` and so on.

**Cause.** Field names belonged to the static type. In PostgreSQL, each record value has its own.

**Fix.** The common type of records with different names is marked, and the cast to it creates a `NamedFieldList`, which also spills with
its names. Equal values of that type can differ, so it has several spellings. A recursive query's anonymous records always have the
mark, since the recursive term is bound after their type is chosen. Cost: one copy of each such record, not measured.

**Tests.** `QueryLoweringTest.keepsTheFieldNamesOfCombinedRows` and `BatchBufferTest.keepsTheFieldNamesOfSpilledRecords`.
