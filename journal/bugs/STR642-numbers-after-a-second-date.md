# STR642: a lake table was refused for the parts of a date range, or a time in the evening

**Found by.** Independent testing of the fix of FILE561, which caused it. No release has it.

**Symptom.** `orders_20250101_20250131_part1` and `_part2` "may be two versions of one file". So did `orders_20250101_200003123456`, whose time reads as the date 2000-03-12.

**Cause.** Every number after a second date counted as a version, and the start of any long number could be that date.

**Fix.** A share's label such as `part` ends the version. A second date has 8, 12 or 14 digits, and does not precede the first date's year.

**Failed attempt.** Unlabelled counters from 0 or 1 after two dates were read as shards, which [added up two runs of an export](FILE858-numbered-runs-of-an-export.md).

**Still refused, with a declaration.** Such counters; a time with microseconds from 20:25 on that reads as a date; `orders_2023` beside `orders_20241230_20250105`.

**Test.** `FileNamingTest.ignoresNumbersDatesIdsAndPartitionValues` and `ExportDirectoryTest.servesFilesThatCannotOverlapAsOneTable`.
