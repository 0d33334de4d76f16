# FILE53: a wide scan downloaded its dictionaries again for every part of a page

**Found by** independent testing of the fix of [FILE44](FILE44-wide-scans-on-a-small-heap.md). A scan of 100 dictionary-encoded columns of a 23 MB file
in S3 took 56 s and 2,390 requests, instead of 7 s and 118.

**Cause.** Beyond 1/16 of the heap, a dictionary was released and loaded again for each part of a page. The number of parts grows with the decoded
size of the column, which has no bound if values recur.

**Fix.** `PageCursor` keeps a dictionary once the values that refer to it exceed three times its size. That scan takes 7 s and 116 requests.

**Cost.** Such dictionaries count towards the query's memory, about 1 MB for each column.

**Test.** `ScanMemoryTest.decodesADictionaryOfRecurringValuesOnce`.
