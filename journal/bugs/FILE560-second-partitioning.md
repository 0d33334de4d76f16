# FILE560: a dataset that was exported again with other partitions was counted twice

**Found by** independent testing of the fixes of lake names. `year=2025/data_0.parquet` beside `year=2025/month=1/data_0.parquet`, and `month=01/` beside `month=1/`, doubled the total.

**Cause.** Files were compared only within a partition, on the assumption that different paths share no row.

**Fix.** An undeclared table is refused if its files with rows have different partition columns, or if one partition has two spellings that differ in padding or order.

**Second fix.** `PartitionConflicts` gives each number and date one spelling, so `day=001`, `day=1.0` and `day=1` conflict, as do `2025-1-2`, `20250102` and `2025-01-02 00:00:00`.
A partition whose name extends a sibling's is a possible copy. If the sibling is a date, or a number that a word follows, the names suffice. Any other text can be a value, as in `York` and `York Beach`,
so both must also hold a file with the same name, size and footer. No list of words such as `copy` or `old` is involved.

**Cost.** A table whose partition columns have changed over time needs a declaration. So do codes such as `007` beside `7` and `100-XL` beside `100`, unless [their files show that they are values](FILE742-similar-partition-values.md), and related values whose files are equal by chance.

**By design.** `region=eu_old` beside a `region=eu` that has been rewritten since is what a writer produces for two regions. Its rows have the value `eu_old`, and are served.

**Test.** In `ExportDirectoryTest`: `refusesAmbiguousFilesUntilTheyAreDeclared`, `refusesAPartitionWithTheFilesOfAnother` and `servesPartitionsBesideAFileWithoutRows`.
