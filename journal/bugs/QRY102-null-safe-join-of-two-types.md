# QRY102: a null-safe join of two types ran as a nested loop in PostgreSQL

**Found by** independent testing of the fix of QRY84.

**Symptom.** A pushed join of 200,000 rows by `IS NOT DISTINCT FROM` timed out if it compared `integer` with `bigint`, or `text` with `varchar`.

**Cause.** Only operands of one type were sent as arrays, which PostgreSQL can hash.

**Fix.** Those pairs are sent as `bigint[]` or `text[]`. Cost: none known.

**Test.** `QueryLoweringTest.sendsANullSafeJoinInAHashableForm`.
