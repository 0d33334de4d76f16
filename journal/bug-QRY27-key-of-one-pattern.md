# QRY27: a key of one pattern replaces a part of another pattern test

**Found by** independent testing of the fix of QRY21. **Open.**

**Symptom.** With `x LIKE ANY (ARRAY['1%'])` as a `ROLLUP` key, `x LIKE ANY (ARRAY['1%', '2%'])` is NULL in subtotals.

**Cause.** The binder expands both to generated `LIKE` tests, and the key equals the first part of the other.

**Fix.** None was attempted. A generated part must remember the construct that it belongs to.

**Test**, expected to fail: `QueryLoweringTest.keepsAPatternTestThatContainsAKeyOfOnePattern`.
