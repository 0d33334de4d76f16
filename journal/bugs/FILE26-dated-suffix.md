# FILE26: rotated files were silently left out

**Found by** independent testing of the lake fixes. `events.parquet.20250101` lost its rows when `events.parquet` appeared.

**Cause.** The fix of FILE23 took any 8 hexadecimal digits for the temporary suffix of a download.

**Fix.** The suffix must have letters of both cases, as the random suffixes of the AWS tools mostly do, and dates, numbers and hashes do
not. Discovery reports each omitted file.

**Cost.** By calculation, 15% of those random suffixes lack one case. Such a download counts as data between its last write and its rename,
as before FILE23.

**Test.** `LayoutTest.readsFilesWithADateOrHashSuffixAndReportsOmittedOnes`.
