# FILE43: a large text column beside many small columns was read 15 to 30 times slower

**Found by** independent testing of the fix of STR4, which caused it. A DuckDB file with 77 MB of text and 200 integer columns took 13 s
instead of 0.8 s.

**Cause.** The memory for pages was divided equally among the columns. The text column kept 1/201 of it, so its one page was decoded about 240 times.

**Fix.** Each column's share is in proportion to the size of its chunk. A page is decoded about as many times as the row group's
columns exceed the memory for pages.

**Cost.** Columns of equal size keep their share. Beside a much larger chunk, a column's pages can be trimmed to 256 kB; not measured.

**Test.** `ScanMemoryTest.decodesALargePageBesideManySmallColumnsAtMostTwice`.
