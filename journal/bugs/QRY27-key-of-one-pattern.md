# QRY27: a key of one pattern replaced a part of another pattern test

**Found by** independent testing of the fix of QRY21.

**Symptom.** With `x LIKE ANY (ARRAY['1%'])` as a `ROLLUP` key, `x LIKE ANY (ARRAY['1%', '2%'])` was NULL in subtotals.

**Cause.** The binder expands both to generated `LIKE` tests, and the key equalled the first part of the other.

**Fix.** Each expansion records its construct (`ANY`, `ALL`, a row comparison, a row's NULL test), and its parts record that they are
parts. Under grouping sets, an expression matches only a key of the same origin, also when the keys are deduplicated. Cost: not measured.

**Test.** `QueryLoweringTest.keepsAPatternTestThatContainsAKeyOfOnePattern`.
