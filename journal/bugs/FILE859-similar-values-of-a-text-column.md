# FILE859: one write with the partition values `2024` and `2024-25`, or `Jun` and `June`, was refused

Closed by [one rule for the tables of a lake](../lake-table-rule.md), which replaced the comparison of names that this entry describes.

**Found by** independent testing of the second fix of [FILE560](FILE560-second-partitioning.md), which caused it. c60665fa serves these tables.

**Cause.** A value that starts with a year could never be shown to be separate, and months and dates were recognized in any column.

**Fix.** Files that store their directory's value as text are separate whatever the value is, and so are different stored doubles, such as 2025.1 and 2025.01.

**Failed attempt.** A sibling with unrelated text, such as `Eva`, turned off the checks of suffixes and month names. That [counted nested periods twice](COPY930-nested-periods-beside-other-text.md), and was removed.

**Open.** Without a stored column, `Jun`, `June` and `Eva`, or `500`, `500-XL` and `Panda`, are refused with a declaration. Only the meaning of the third value distinguishes them from `Jan`, `January` and `unknown`.

**Ambiguous, and still refused.** Without a stored column: `2024` beside `2024-25` or `2024-Q1`, which can be a [backup](FILE856-backup-of-a-corrected-partition.md) or a nested period.
Without a stored column or a shared UUID: `1` beside `1.0`, which two exports of one month also leave.

**Test.** In `WriterOutputTest`: `servesSimilarValuesThatTheFilesStore` and `servesStoredDoublesThatResembleOneMonth`. Expected to fail: `servesSimilarValuesOfATextColumn`.
