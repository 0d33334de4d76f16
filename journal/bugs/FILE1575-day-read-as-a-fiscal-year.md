# FILE1575: the 25th day of a month in 2024 was read as the fiscal year 2024-25

**Found by** a tester of the fix of [FILE1421](FILE1421-dates-in-two-formats.md), on a real planner: the first hourly file of 2025 was refused beside `orders_2024-12-25`.

**Cause.** Any number of a name could end a fiscal year.

**Fix.** Only the second of exactly two numbers can, after a hyphen. `2024-25_Q1` beside `2025` is therefore added up, as in f62268eb.

**Test.** `ExportDirectoryTest.servesTheNextFileOfASeries`.
