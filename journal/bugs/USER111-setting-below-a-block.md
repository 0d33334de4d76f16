# USER111: a setting as a pattern still revealed hidden text in an inner block

**Found by** independent testing of the fix of [USER106](USER106-setting-as-a-pattern.md), in a form that was undone.

**Symptom.** The extraction worked below a second view, `GROUP BY`, `DISTINCT` or `UNION ALL`, and beside other conditions that can fail.

**Cause.** A postponed operation runs only after the infallible conditions of its own block.

**Fix.** The pattern is validated before any row is read, at the cost that USER106 records.

**Test.** `HiddenValuesTest.revealsNoHiddenTextThroughASettingAsAPattern`.
