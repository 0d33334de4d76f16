# USER70: the late read of a table without a primary key decoded hidden rows

**Found by.** Independent testing of the fix of [USER53](USER50-late-column-reads.md), which caused it.

**Symptom.** A view joined on `(region, level)`, with `(eu, 1)` and `(us, 2)` visible. A hidden row `(eu, 2)` had an array of
two dimensions. A query failed with 0A000 exactly if its filter matched that row, so bisection found the row's salary.

**Cause.** `LateColumnReads` tested each key against its own array of visible values, which also matches hidden combinations.

**Fix.** Only one key varies within a scan: the first that is not boolean. There is one scan for each visible combination of the others.

**Cost.** If the view's conditions use several columns of such a table, the second run scans it once per combination, at worst once per
visible row. That run only follows a value that cannot be decoded, or another 0A000. Not measured.

**Test.** `HiddenValuesTest.decodesNoHiddenCombinationOfVisibleKeys`.
