# FILE44: wide Parquet scans got 53200 on a small heap (partly fixed)

**Found by** the work on FILE43, and by independent testing of its fix. On a 1 GB heap, 2 of 5 scans of 80 PyArrow text columns failed, and 5 of 5 of 150.

**Cause.** Each column held its decoded dictionary until the end of its row group, and a large page was copied whole before it was trimmed. The table's
statistics probe and a second run of a race held as much again, at the same time.

**Fix.** A scan keeps 1/16 of the heap in dictionaries that exceed their column's share, and decodes the others again for each part of a page, [unless their values recur](bug-FILE53-dictionaries-loaded-repeatedly.md). A dictionary
is released when plain pages begin. `PlainBinaryValues` copies only the part of a page that is kept. A probe's share shrinks with its run of rows.
All 5 scans succeeded for 80 and for 150 columns, and for 40 columns beside a page of 108 MB that compresses well.

**Open.** A page's stored and decompressed bytes are held together. Beside 40 columns, 3 of 5 scans failed with a page of 108 MB that does not compress. So did 3 of 5 of 300 columns,
before the probe's share shrank. Snappy's block format cannot be streamed by the library, and each column needs about 0.7 MB.
Of eight concurrent scans by one user, a quarter to a half get 53200 with 10 text columns, and most with 15 or more. 98c91eca served those of 10, and ran out of heap and exited with 15.

**Cost.** On an overloaded machine, 80 columns took 4 to 6 s instead of 3 s, and 150 took 14 to 20 s. In S3, 100 columns of distinct values took 41 to 44 s, against 17 to 23 s on 98c91eca.

**Tests.** `ScanMemoryTest.readsColumnsWhoseDictionariesExceedTheQueryMemory` and `decodesALargePageInParts`. Expected to fail: `readsALargePageThatIsNotCompressed`.
