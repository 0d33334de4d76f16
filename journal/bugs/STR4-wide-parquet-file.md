# STR4: one query of a wide Parquet file ended planners

**Found by** independent stress testing. `SELECT *` of 400 text columns exhausted a heap of 1 GB, and an aggregation ended all three
planners.

**Cause.** Only the largest page was charged, although each column holds a dictionary, a page and a read window.

**Fix.** Each `PageCursor` charges those by decoded size to a `MemoryCharge`, which is released with the row group. Footers are charged
before they are parsed. A scan uses fewer threads if their readers would exceed an eighth of the heap.

That refused scans which had fitted into the heap, such as 40 text columns from DuckDB, whose pages are whole chunks, or 80 from PyArrow. If one thread's
readers exceed that eighth, each keeps only its share of a page's values, and decodes the page again for the next part.

**Cost.** On 1 GB and a busy machine, `max` of those 40 and 80 columns takes 7 to 11 s. It took 1.5 to 2.6 s, on a less busy machine, in 98c91eca, which crashed at the
second query of the 40. [FILE44](FILE44-wide-scans-on-a-small-heap.md) has the wider and the concurrent scans.

**Test.** `ScanMemoryTest.chargesThePagesOfAllColumnsUntilTheirRowGroupEnds`, `readsARowGroupWhosePagesExceedTheQueryMemory`.
