# QRY80: a field of an outer-joined row did not match its grouping key

**Found by** independent testing of the SQL fixes.

**Symptom.** `SELECT (item).sku ... LEFT JOIN LATERAL unnest(items) item ON true GROUP BY sku` got 42803. The fix of QRY53 caused it.

**Cause.** The field was read from the guarded row, and the guard uses a column that is no grouping key.

**Fix.** `(variable).field` binds to the column, which the outer join pads anyway. Cost: none.

**Test.** `QueryLoweringTest.groupsByAFieldOfAnOuterJoinedFunction`.
