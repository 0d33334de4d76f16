# FILE43: a large text column beside many small columns was read 15 to 30 times slower

**Found by** independent testing of the fix of STR4, which caused it. A DuckDB file with 77 MB of text and 200 integer columns took 13 s
instead of 0.8 s.

**Cause.** The memory for pages was divided equally among the columns. The text column kept 1/201 of it, so its one page was decoded about 240 times.

**Fix.** A column of more than twice the average size gets a share in proportion to its size. The others keep the equal share.
Proportional shares for all columns were dropped, because they let medium columns hold more in scans that are near the memory limit.

**Cost.** Large columns hold up to 1/32 of the heap more.

**Test.** `ScanMemoryTest.decodesALargePageBesideManySmallColumnsAtMostTwice`.
