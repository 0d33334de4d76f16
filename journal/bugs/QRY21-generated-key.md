# QRY21: a generated expression did not match itself as a key

**Found by.** Independent testing of the SQL fixes, by comparison with PostgreSQL 18.6.

**Symptom.** `x LIKE ANY (ARRAY['1%'])` as a `ROLLUP` key had a value in subtotals, or got 42803. The fix of QRY11 caused it.

**Cause.** Generated parts never matched a key. With one element or field, the part is the whole expression.

**Fix.** A generated expression matches a key that is generated too. The cost was not measured.

**Test.** `QueryLoweringTest.matchesAKeyOfOneElementOrFieldWithItself`.
