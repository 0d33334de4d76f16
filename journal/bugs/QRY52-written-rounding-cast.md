# QRY52: `b::numeric::bigint` and `b` were one grouping key

**Found by** independent testing of the fix of DOC40, which caused it.

**Symptom.** In a statement with an inferred table, `GROUPING SETS (b, b::numeric::bigint)` filled both keys in both sets.

**Cause.** `RoundingCasts` recognizes the casts that it generates by their shape, which a user could also write.

**Fix.** The written form gets a redundant cast from `numeric` to `numeric`, which no user can write. Cost: not measured.

**Test.** `MongoInferredCastTest.distinguishesAWrittenCastThroughNumericFromItsOperand`.
