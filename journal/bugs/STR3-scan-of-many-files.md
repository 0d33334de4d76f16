# STR3: `count(*)` of a large lake table ended the planner

**Found by** independent stress testing. 20,000 files of 100 columns, or 1,000 files of 10 million rows, exhausted a heap of 1 GB.

**Cause.** `TableScan` planned all files first, and held each footer and a bitmap of each row group.

**Fix.** Files are planned and read in windows of 1/128 of the heap, which are charged. A whole row group needs no bitmap until it is read,
and deleted rows are kept as compressed bitmaps. The footer cache has 1/16 of the heap (a part of STR1), and the cache of metadata files at
most 1/32.

**Cost.** Threads wait for each other at the end of a window, and a heap under 4 GB caches fewer footers; not measured.

**Test.** `ScanMemoryTest.startsReadingATableWhoseRowsOutnumberTheBitsOfTheHeap`.
