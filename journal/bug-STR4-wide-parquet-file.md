# STR4: one query of a wide Parquet file ended planners

**Found by** independent stress testing. `SELECT *` of 400 text columns exhausted a heap of 1 GB, and an aggregation ended all three
planners.

**Cause.** Only the largest page was charged, although each column holds a dictionary, a page and a read window.

**Fix.** Each `PageCursor` charges those by decoded size to a `MemoryCharge`, which is released with the row group. Footers are charged
before they are parsed. A scan uses fewer threads if their readers would exceed an eighth of the heap.

**Cost.** A query whose pages exceed `limits.query_memory` gets 53200. Speed was not measured.

**Test.** `ScanMemoryTest.chargesThePagesOfAllColumnsUntilTheirRowGroupEnds`.
