# FILE44: wide or concurrent Parquet scans got 53200 on a small heap

**Found by** the work on FILE43, and by independent testing of its fix. On a 1 GB heap, 2 of 5 scans of 80 PyArrow text columns failed, and half of eight
concurrent scans of 10. 98c91eca answered both, so this was a regression from the fix of [STR4](STR4-wide-parquet-file.md).

**Cause.** Each column held its decoded dictionary and a whole page. Nothing limited the sum of concurrent readers before their user's limit failed them.

**First fix.** A scan keeps 1/16 of the heap in dictionaries that exceed their column's share, and decodes the others again for each part of a page,
[unless their values recur](FILE53-dictionaries-loaded-repeatedly.md). `PlainBinaryValues` copies only the part of a page that is kept.
Concurrent scans, 300 columns, and a page of 100 MB that does not compress still failed.

**Second fix.** Readers reserve their memory in `ReaderMemoryPool`. One that cannot grow releases its pages, waits, and continues at the same row.
A reader that needed a quarter of the heap then holds slices of its pages, of any type. An uncompressed page is not copied, and a page that is decoded in parts
keeps its stored bytes while there is room.
With a plain queue, another user's `SELECT * ... LIMIT 1` timed out behind four slow scans, so one reader at a time with a `LIMIT` or a key passes it.

Single runs on a busy machine with a 1 GB heap, 200,000 rows, and two aggregations of all columns per client. Answers were compared with sums computed in Python.

| Columns | Clients | 98c91eca | First fix | Second fix |
|---|---|---|---|---|
| 10 text | 8 | 10 s | 53200 in 8 of 16 | 7 s |
| 50 integer | 8 | 3 s | 53200 in 8 of 16 | 2 s |
| 24 of lists, text and integers | 8 | 17 s | 53200 in 9 of 16 | 16 s |
| 300 integer | 1 | 5 s | 53200 | 5 s |
| 40 text, one page per row group | 1 | 4 s | 13 s | 9 s |
| 40 text | 8 | Exit | Not run | 21 s |
| 40 text and a Snappy page of 106 MB | 1 | Exit | 53200 | 32 s |
| 300 text | 1 | Exit | Not run | 92 s |

**Cost.** Pages that are decoded in parts are slower, as the fifth row shows. Wide scans wait for each other, across users, and keep their slots
in the long lane, so a look-up that takes over 100 ms can wait there. It also waits for memory while another reader with a `LIMIT` or a key has passed the queue.
Beside four slow scans on an overloaded machine, 8 of 45 look-ups and `LIMIT` queries
exceeded a timeout of 4 s, and 1 of 15 with `max_connections: 256`. 98c91eca answered 5 of 5, and failed three of the four scans with 53200.
A 53200 in the operator that
consumes a batch is not retried, since it may have taken a part of the batch.

**Tests.** `ReaderMemoryPoolTest`, and in `ScanMemoryTest`: `readsColumnsWhoseDictionariesExceedTheQueryMemory`, `decodesALargePageInParts`,
`servesConcurrentScansThatTogetherExceedTheMemory`, `continuesAtTheSameRowAfterItsReadersRanOutOfMemory`, `readsNumericColumnsWhosePagesExceedTheQueryMemory`,
`readsALargePageThatIsNotCompressed` and `downloadsAPageOnceThatIsDecodedInParts`.

**Third fix.** A look-up waited for memory while another had passed the queue. Readers with a `LIMIT` or a key, of up to 1/32 of the heap each, now have a further 1/16 that scans cannot take.
Wide scans, and larger look-ups, still wait for each other instead of failing, and keep their slots meanwhile. The delays above were not measured again.
Tests: `ReaderMemoryPoolTest.admitsConcurrentLookUpsBesideAWideScan` and `limitsTheShareOfSmallSelectiveReaders`. Expected to fail: `admitsConcurrentLargeLookUpsBesideAWideScan`.
