# FILE1602: a served table was refused once an id of four digits joined shorter ones

**Found by.** Independent testing of the fix of [FILE1570](FILE1570-series-read-as-ranges.md). It was a regression of [FILE1421](FILE1421-dates-in-two-formats.md)'s fix, and never released.

**Symptom.** `store_1001_2025-01-01` beside `store_7_2025-01-01`, or `depot_1010` beside `depot_10`, got "dates in different formats".

**Cause.** Any two digits counted as one format of a date, and `1001` as another.

**Fix.** Two digits conflict with four only if those are a year. Dropping the format of two digits was tried first, and added up `FY25` and `FY2025`.

**Cost.** `orders_01` beside `orders_2501` is one table, as in earlier releases. Ids that all resemble dates still need a declaration, such as `1001` beside `100101`, or `17` beside `2025`.

**Test.** Two cases of `ExportDirectoryTest.servesTheNextFileOfASeries`, which failed before.
