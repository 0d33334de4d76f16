# FILE561: equal or nested periods in other spellings were counted twice

**Found by** independent testing of the fixes of lake names.

**Cause.** Only files with the same default name were compared across directories, the two ends of a range of years counted as two years, and a second date as a part of the first.

**Fix.** `2025/part-0` conflicts with `2025/01/data_0`, `orders_2024` with `orders_2023-2025`, and two files that differ only in a second date with each other.
So do `2025_01` and `25_01`. A date that ends with its year conflicts with any that starts with it, since its day and month cannot be told apart.

**Second fix.** `DateRanges` reads two dates of one precision in a name as a range, and refuses overlapping ranges that follow the same text. A range may start where another ends, since that is how schedulers and fiscal years are named.

**Cost.** Incremental files that are named after their day and their time of export need a declaration. So do those whose day of export is over one day later than their own, as in a [backfill](FILE857-second-date-of-an-export.md).

**By design.** Files are one table if their names differ only in numbers, dates and ids, and their columns agree. That includes dated full exports: `stock_2025-01-01` and `stock_2025-01-02` have the names, and can have the bytes, of
two days of a history, which must be served. Equal footers are no evidence there, since a day can repeat the previous one. It also includes ranges of plain numbers, and dates such as `15012025`. The manual states the rule.

**Test.** `ExportDirectoryTest.refusesAmbiguousFilesUntilTheyAreDeclared`.
