# USER121: some patterns from settings still reveal hidden text

**Found by** independent testing of the fix of [USER106](USER106-setting-as-a-pattern.md).

**Symptom.** Below `DISTINCT`, the extraction works with a pattern in a `CASE` arm, `coalesce`, a scalar subquery or `LIKE ANY`, and with `COLLATE "C" ILIKE`.

**Cause.** Only a parameter of a plain `LIKE` or `ILIKE` is validated in advance. No fix was attempted; validating more would also widen [USER122](USER122-pattern-in-an-unused-branch.md).

**Test.** `HiddenValuesTest.revealsNoHiddenTextThroughASettingInAScalarSubquery` is expected to fail.

**Verdict.** Fixed: patterns in arms, in scalar subqueries and in arrays are validated in advance, as are regular expressions (`revealsNoHiddenTextThroughAnyPatternWithoutColumns`). A match under `COLLATE "C"` can fail on a character above U+1FFFF, so it closes the view.
