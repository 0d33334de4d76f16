# FILE811: directories of Hive and pandas needed a declaration

**Found by** independent testing of lake names, as a lead.

**Symptom.** Hive's `t/HIVE_UNION_SUBDIR_1/` and `_2/` were two tables, or refused inside a partition. Two pandas files were "different datasets" if one had `__index_level_0__` and the other a new column.

**Cause.** Hive's directory for a branch of a `UNION ALL` counted as a name. pandas stores an unnamed index only if it is not a range, as after a filter, and it counted as a column.

**Fix.** That directory counts as a generated id, and the index is left out when columns are compared. The table still has the index column.

**Cost.** The table `t_HIVE_UNION_SUBDIR_1` becomes a part of `t`. While `exclude` matches the old name, `t` is not served.

**Test.** `ExportDirectoryTest.servesFilesThatCannotOverlapAsOneTable` and `appliesAnExclusionOfAUnionDirectoryOfHive`. Hive itself was not run.
