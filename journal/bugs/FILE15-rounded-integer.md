# FILE15: an integer was rounded to `double precision` without HV004

**Found by** independent testing of the lake connector. 1700000000123000000 was read as 1700000000123000064, and 2^60, which is exact,
raised HV004.

**Cause.** `ExactCast` compared with the shortest decimal text of the double.

**Fix.** An integer must equal the exact value of the double. A decimal fraction such as 0.1 may still equal its shortest text.

**Cost.** Not measured.

**Test.** `ParquetFormatTest.widensAnIntegerToDoubleOnlyIfItIsExact`.
