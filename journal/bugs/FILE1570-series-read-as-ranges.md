# FILE1570: a served series was refused when its next file arrived

**Found by** a tester of the fixes of [FILE1421](FILE1421-dates-in-two-formats.md) and [FILE1422](FILE1422-cumulative-ranges.md), on a real planner:
Kafka's `orders+0+1000001000`, `orders_12-25` before `orders_01-26`, weeks such as `Jan-06-2025_Jan-12-2025`, and the times `0615` and `1805`.

**Cause.** Three guesses: any two numbers that ascend in every name were a range; a range of unknown order overlapped any other; and short numbers that all resemble dates needed one format.

**Fix.** The first is removed, since `1-1000` and `1-2000` are also an id and two offsets. Ranges of unknown order conflict only if they have one start. Dates of four digits share one format, as do those of six.

**Cost.** The names of [FILE1574](FILE1574-overlaps-with-the-names-of-a-series.md) are added up, as in f62268eb.

**Test.** `ExportDirectoryTest.servesTheNextFileOfASeries`.
