# FILE859: one write with the partition values `2024` and `2024-25`, or `Jun` and `June`, was refused

**Found by** independent testing of the second fix of [FILE560](FILE560-second-partitioning.md), which caused it. c60665fa serves these tables.

**Cause.** A value that starts with a year could never be shown to be separate, and months and dates were recognized in any column.

**Fix.** Files that store their directory's value as text are separate whatever the value is, and so are different stored doubles, such as 2025.1 and 2025.01.
Beside a partition with unrelated text, such as `Eva` or `3000-456`, two month names are two values. A value with a suffix then conflicts only if it has a backup's form, as in `1.old`, or an equal file.
Only siblings count, so that a listing that a filter has narrowed gives the same result. Spellings of a number or a date still conflict there, since `month=unknown` makes `01` and `1` no less alike.

**Cost.** Beside `month=unknown`, `month=Jan` and `month=January` are two values, and so are `month=1` and `month=1 - Copy` once their files differ, as in c60665fa.

**Ambiguous, and still refused.** Without a stored column or other text: `2024` beside `2024-25` or `2024-Q1`, which can be a [backup](FILE856-backup-of-a-corrected-partition.md) or a nested period.
Without a stored column or a shared UUID: `1` beside `1.0`, which two exports of one month also leave.

**Test.** In `WriterOutputTest`: `servesSimilarValuesOfATextColumn`, `servesSimilarValuesThatTheFilesStore` and `servesStoredDoublesThatResembleOneMonth`.
