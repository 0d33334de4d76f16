# FILE1574: overlapping ranges and repeated periods are added up if a series can have their names

Closed by [one rule for the tables of a lake](../lake-table-rule.md), which replaced the comparison of names that this entry describes.

**Found by** a tester, on a real planner: `orders_01012025-31012025` beside `orders_01012025-28022025`, `orders_2000-3000` beside `orders_2000-4000`, and `202501/data_0` beside `2501/data_0`.
The fix of [FILE1570](FILE1570-series-read-as-ranges.md) adds `1-1000` beside `1-2000`, `2025_01-03` beside `2025_01-06`, `nov-feb` beside `jan-mar`, and `012025` beside `202501`. f62268eb adds up all of these too.

**Cause.** Only two dates with separable years, two months, or two numbers with one label are a range. Short dates of one length, and the directories of default names, are not compared by format.

**Failed attempt.** Reading any two ascending numbers as a range refused Kafka's offsets, `MM-YY` across a year's end, and times. Comparing the formats of short dates refused times.
Compact dates that end with their year could be read exactly; that was not tried.

**Remedy.** Name ranges as in `orders_20250101-20250131`, or declare the files to read.

**Test.** Expected to fail: `ExportDirectoryTest.refusesOverlappingFilesWithTheNamesOfASeries`.
