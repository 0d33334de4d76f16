# QRY53: the element of an outer-joined `unnest` of composites was refused

**Found by** independent testing of the fix of QRY42, which caused it.

**Symptom.** `(item).quantity` and `count(item)` got 0A000 after `LEFT JOIN LATERAL unnest(items) item`.

**Cause.** The element had become a relation of nullable fields, so no column told a padded row from a row of NULLs.

**Fix.** Such a relation has a hidden constant column, which is pruned unless the whole row is used. Cost: not measured.

**Test.** `QueryLoweringTest.readsTheWholeRowOfAnOuterJoinedFunction`.
