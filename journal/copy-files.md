# Copies in mapped files

## Problem

Copies lived on the heap, within an eighth of it. At 128 million rows that held a part of the data, and every miss cost a backend statement. Each chunk of 32,768 rows had its own indexes,
so a look-up by an unclustered key in 47 million rows searched 1,435 of them, and took 4 ms. Planners should also be able to pull copies from each other, which needs bytes with a name.

## Design

- A **data file** has up to 4 million rows of one segment, as chunks of bit-packed columns, and a footer with each column chunk's length, CRC32C and bounds. It is named by its SHA-256, and needs nothing else to be read.
  A chunk is a view of a file, also the small ones that changes produce, so one reader serves the heap and the disk.
- An **index** is a data file too, of `(key, row id)` sorted by key. It needs no format, checksum or search of its own, and touches no data page. A bare row permutation would take 2.75 bytes per row instead of 3.5,
  but each step of its search would read another chunk. A column gets one after searches have wasted about three scans of the file.
- A file goes to disk if it has 128 KB and the disk has room, and otherwise stays on the heap. So a full disk, a failed write and `copy_disk: 0MB` are the same case.
- **A reference is the pin.** Mappings belong to automatic arenas. A file is unlinked when no segment lists it, and unmapped when it is unreachable. Counted pins were the first plan: they need a release on every path of every query.
  The price is that a deleted file keeps its blocks until a collection, so those count against the limit, and the planner requests a concurrent collection when they are needed, or after ten minutes.
- **Compaction** writes new files without the table's lock, and then maps the rows that were deleted meanwhile onto them. It merges four files of similar size, and rewrites one that is a fifth deleted, or has any deleted row and is six hours old.
- Files are not sorted by a key. Loads mostly arrive in key order, and an index serves the rest.

## Faults of a mapping

All three were reproduced on JDK 25.

| Fault | Without care | Handling |
|---|---|---|
| A truncated file is read by `CRC32C.update` | The JVM dies of SIGBUS | Checksums are computed on a copy, in pieces of 8 KB |
| It is read by compiled code | The load yields an arbitrary value, and the `InternalError` arrives later, outside the `try` | Each read ends with a native call, whose return delivers the error. That takes 18 ns |
| Another process overwrites a column after its checksum was verified | The mapping shows the new bytes | The directory is watched, and a modified file is damaged from then on |

A read between such a write and its notification is not caught, nor is a device that returns other bytes for a page that was verified and then evicted.

## Measurements

One thread of an EPYC host whose load average was 20 to 180, with the planner's JIT options. Runs of one build differ by up to a factor of two, so only larger differences mean anything.
The table is synthetic: 12 columns like those of `shipments`, with 50 rows per unclustered key.

| Reading eight bytes at a bit offset, ns per value | |
|---|---|
| `byte[]` | 0.6 to 0.7 |
| `MemorySegment.get` | 3.5 to 4.7; 1.2 with the JVM's default inlining |
| `ByteBuffer.getLong` on the same mapping, also when heap buffers share the call site | **0.8** |

So files are mapped as segments, and read as buffers.

| 12 million rows, ns per value | Decoding 128 values, then testing each | Comparing all fields of a word at once |
|---|---|---|
| A range that selects 5% of 9-bit codes | 2.0 to 2.9 | 1.2 |
| The same for 25% | 2.7 | 1.4 |
| One of four texts | 2.6 to 3.0 | 1.0 to 1.4 |

Decoding consecutive rows by blocks lowered a nearly sorted column from 5.4 to 6.4 ns per value to 2.3 to 2.5. The limit for either is the 0.8 above.

| 47 million rows in 12 mapped files | µs |
|---|---|
| Finding the 50 rows of an unclustered key | 28 to 57; 107,000 before the index exists |
| And decoding 4 columns; all 12 | 100 to 220; 200 to 440 |
| A row by its sorted key, 12 columns | 8 to 14 |

Each of those 50 rows lies in another chunk, so a value costs about four dependent cache misses. That is what stands in the way.

| 128 million rows, through the store, with a heap of 4 GB | |
|---|---|
| Load from a generator | 47 s; 208 ns of CPU per row for packing, hashing and writing |
| Size | 18.5 bytes per row; an unclustered index 3.7, a nearly sorted one 2.7 |
| Building one index for all files | 28 s in the background, including the searches that request it |
| Live heap after look-ups in all columns and 12,000 commits | 37 MB; at most 476 MB after any collection |
| A commit of 18 inserts and 2 updates | 0.4 ms, of which over half copies and compares the list of 3,900 chunks |
| Finding an unclustered key in 63 files | 0.2 ms. Ranges were then doubled, to fill their files |

## What did not pay

- Touching all columns of a row before decoding any, to overlap the cache misses: no difference.
- Starting the search of an index at an interpolated position: within the noise.
- Keeping a chunk's column views together instead of each column's: within the noise, but it stayed, since it is less code.

## Not built

[file-transfers](file-transfers.md) adds restarts, and files that exceed the page cache. The cost of a commit still grows with the number of chunks.
