# FILE858: two numbered runs of one dated export were added up

**Found by** independent testing of the second fix of [STR642](STR642-numbers-after-a-second-date.md), which caused it. `orders_202501_20250201_1` and `_2` doubled the total. No release has it.

**Cause.** Consecutive counters after two dates were read as shards. Runs, and the hours `00` and `01`, have the same names.

**Fix.** That rule is removed. Comparing the files would not suffice, since a second run can have corrected rows.

**Cost.** Such shards need a declaration, as in c60665fa, or a label such as `part`.

**Test.** `ExportDirectoryTest.refusesAmbiguousFilesUntilTheyAreDeclared`.
