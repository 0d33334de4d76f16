# QRY25: a chain of UNIONs removed duplicates only in the final type

**Found by.** Independent testing of the SQL fixes, by comparison with PostgreSQL 18.6.

**Symptom.** `citext UNION citext UNION text` kept addresses that differ in case.

**Cause.** Each step converted, but only the last removed duplicates.

**Fix.** Duplicates are removed before a type whose equal values can differ is converted. The cost was not measured.

**Test.** `QueryLoweringTest.removesTheDuplicatesOfEachStepOfAUnion`.
