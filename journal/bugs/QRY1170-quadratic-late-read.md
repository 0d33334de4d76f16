# QRY1170: a late read of many rows took quadratic time and space

**Found by.** Independent testing of the fix of [LIM12](LIM12-mistyped-value-in-an-excluded-row.md), before its release.

**Symptom.** One of 300,000 documents had a mistyped value, in a row that a join excludes. The query ran until its timeout, and had spilled 3.9 GB after 50 s.

**Cause.** The second run sends an array of all keys through an `Apply`, which repeats its left row in each row that it finds. The join above measured and spilled that array once per row.
A view's late read of a table without a key had the same plan, also in released versions.

**Fix.** The planner removes the unused arrays of an `Apply`. That alone had no effect: the join is the body of a common table, which was planned for all its columns. `ColumnPruner` now removes unused arrays there.
A projection in the rewrite would not do, since the normalizer lifts it. `BatchCoalescer` no longer measures a batch that it passes on at once.

With several join columns and no key, or with a composite key, there was also one scan per combination of all but one of them. Outside views, one scan now gets an array for each column.

**Measured.** The query is answered in 2.1 to 3.8 s on shared cores, and through a view in 1.8 s (one run each).

**Cost.** The single scan also decodes an excluded row if each of its values occurs in some remaining row, and HV004 then stands. A view must not reveal such a row, so it keeps its scan per combination.

**Open.** The second run holds all remaining keys in one array, and fails if that is too large. With a 512 MB heap, one run each:

| Keys | Outcome |
|---|---|
| 900,000 integers | The answer, after 9 s |
| 900,000 object ids | 53200 after 3 s: the array is one row of 122 MB |
| 20,000 strings of 900 bytes | The command exceeds MongoDB's size limit, so the query reads all documents and ends with HV004 ([QRY1401](QRY1401-missing-grant-after-a-mistyped-value.md)) |

One run of 900,000 documents had got HV004 after 26 s. A fix must divide the keys into several arrays before they are aggregated; it was not built.

**Tests.** `MongoLateReadTest`. `MongoLongKeyTest.ignoresTheMismatchOfAnExcludedRow` is an expected failure.
