# FILE857: files that are named after their day and their day of export are refused

Closed by [one rule for the tables of a lake](../lake-table-rule.md), which replaced the comparison of names that this entry describes.

**Found by** independent testing of the second fix of [FILE561](FILE561-periods-in-other-spellings.md), which caused it. c60665fa serves these tables.

**Cause.** Any two dates of one precision are read as a range. The range of a directory was also compared with those of its own files.

**Fix.** Only ranges at one depth are compared. The error says that the second date may be that of the export, and prints the declaration.

**Ambiguous, and still refused.** Each of these is a wrong total under another ordinary reading, which is worse than a refusal, so the rule was not removed.

| Names | Other reading |
|---|---|
| `orders_2025-01-03_2025-01-06`, `orders_2025-01-04_2025-01-06`, and any backfill | Exports from two start dates up to one day |
| `1001/statement_2025-01-01_2025-01-31`, `1002/statement_2025-01-15_2025-02-14` | Two numbered jobs |
| `events_2024_2027`, `events_2025_2026` | Ranges of years |
| `sales_01-01-2025_01-10-2025`, `sales_02-06-2025_02-12-2025` | Dates with the day first |

**Open.** `orders_2025-01-01_exported_2025-01-03` beside `orders_2025-01-02_exported_2025-01-04` is clear to a reader, and is refused too. With `until` as the label, the same names are rolling windows.
Only a list of words could tell them apart, and each word that it lacks would be a wrong total or a refusal. Consecutive starts are no evidence, since rolling windows have them too.
Neither are disjoint statistics, since a column with the time of export makes those of two copies disjoint.

**Test.** `ExportDirectoryTest.servesFilesThatCannotOverlapAsOneTable`. Expected to fail: `servesFilesWithALabelledDateOfExport`.
