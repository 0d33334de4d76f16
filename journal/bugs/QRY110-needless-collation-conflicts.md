# QRY110: a collation conflict was raised where PostgreSQL compares no text

**Found by** independent testing of an attempt to fix [QRY103](QRY103-float-sums-and-collation-conflicts.md).

**Symptom.** With columns of two collations, `=` of arrays of different lengths, or `replace` with an empty search string, got 42P22.

**Cause.** The attempt raised the error for all operands but NULL, and PostgreSQL only when it compares two texts.

**Fix.** The attempt was undone, so QRY103 stays open for collations.

**Test.** `QueryLoweringTest.derivesTheCollationOfMixedOperands`.
