# Files between planners

## Problem

With one publisher per backend, every other planner needs its files: gigabytes when a planner joins, and a new file whenever a load or a compaction ends.
A publisher that sends each file to each replica has 47 times the traffic at 48 planners. A replica that lacks a file of a current version sends statements, and all replicas would do so at the same moment.

## Design

- **A delta names a file by its header:** SHA-256, size, and the footer with each chunk's bounds. The replica builds its `DataFile` from that at once, and the bytes arrive later.
  Versions, deletion masks and rounds therefore know nothing of transfers. Only a scan whose keys overlap an absent file misses. A damaged file and an evicted one are absent too, so one mechanism covers all three.
- Files under 128 KB, and the chunks of a feed's changes, are inline, since queries are waiting for them.
- **New files are offered before a version lists them.** The writer waits until its peers have pulled and indexed them, for 250 ms plus 0.1 s per MB, and at most 10 s.
  An update's range is pending meanwhile, as it is during its load. A peer that is late once is not awaited again until it has caught up.
- **Rendezvous hashing ranks a zone's replicas for each file.** The first pulls from the publisher, and the others wait for the first, or the second. A planner waits only for peers ranked before it, so waits form no cycle.
  A planner that joins asks its zone first in any case.
- A pull has two blocks of 256 KB in flight, on streams that only files use. That limits what it queues in front of rounds and observations, without a configured rate.
- **A sweep, five times per second,** compares the held files with the latest versions. It deletes, evicts, repairs and retries, so no event has to be delivered for the state to converge.
- A replica ranks files by the share of recent sweeps in which a search needed them, per byte. That matters only if its limits are below the publishers'.
- A wrong hash makes the puller ask the sender to hash its own file. So a publisher finds damage in columns that it has never read, and repairs it from a replica.
- A planner of a cluster keeps its files when it stops. The next process hashes one when a delta names it, and deletes the others after a minute, or when it needs their space.
  It opens its SQL port when the files of the first deltas are held and indexed. A 503 from `/ready` alone would not stop clients that list several hosts.
- **A stopping planner saves the versions of tables with parts,** as first deltas, and the next publisher without versions adopts them. A part never recurs with other rows, so the first barrier proves or updates them.
  They are not saved periodically: that would only help after a crash of all planners, and would need its own deletion when a grant is revoked.

## Options

| Option | Outcome |
|---|---|
| Apply a delta only when its files have arrived | Rejected: a round names the table's latest version, so one large file would stall the whole table |
| The replica adds pending ranges for absent files | Rejected: half a statement's time is less than a pull takes, so queries would still fall to statements together |
| One `DataFile` per hash | Wrong: two equal lake files of one segment would become one, and a list has each chunk once. The header has a random instance id |
| The publisher ranks files for small replicas | Rejected: it ranks segments, and a whole table is one |

## Indexes: pulled or built

128 million synthetic rows in 31 files, an unclustered key, one thread of a shared EPYC host, one run.

| | CPU per row | Bytes per row |
|---|---|---|
| Building the index | 44 ns | None sent |
| Copying, hashing and writing it, which is the least that a pull costs | 6 ns, before TLS and the sender | 3.7, beside 18.1 of data |

Replicas build. That is 5.6 s of one core per column for a new planner, and 0.2 s per compacted file. Pulling would save most of it, but add a fifth to the traffic per index,
and a replica would still have to build what only its own queries search. A header lists the sender's indexes, so that they exist before the first search.

## Files that exceed the page cache

The same table, 2.8 GB with its index, on a virtual disk with a read-ahead of 8 MB. The files' pages were dropped before each cell. Three runs each, alternately in one process.

| | Default | `MADV_RANDOM`, and `MADV_WILLNEED` for a column of which 256 rows are read |
|---|---|---|
| One row by its sorted key, 10 columns | 4.5 to 6.5 ms, 8.2 MB | 0.9 to 1.3 ms, 0.08 MB |
| 50 rows by an unclustered key, 4 columns | 77 to 84 ms, 123 to 128 MB | 22 to 26 ms, 1.6 to 2.3 MB |
| A scan of 2 columns | 1.0 to 1.3 s | 1.1 to 1.4 s |

Both variants had the prefetches, so the last row shows only that random advice costs a scan little. A column is prefetched at most once a second, and a cached scan with and without that took 205 to 319 and 177 to 302 ms.

200 virtual threads on 4 cores then ran the second look-up for 20 s while the pages were dropped every second. The live heap stayed at 15 MB of 4 GB, but they completed only 170 look-ups per second:
**a page fault blocks its carrier,** so the disk sees one request per core. A memory limit on the process was not available, so the kernel's own reclaim is untested.

## What went wrong

All files of three planners were overwritten or truncated, one planner every 8 s, under the stationary mix on a heavily overloaded host. The publishers dropped eight tables, although a replica may have had their files:

- A feed's update that read a damaged file reset the whole copy. It now fails as on a busy backend, and is repeated.
- One failed pull counted as a lost file, but a starved peer is silent for over a second. A file is now lost after eight failed pulls, or at once without peers.

## Tests

`FileExchangeTest` runs planners with real files in simulated time. With 3, 12 and 48 replicas in three zones, the publisher sends between 3.0 and 3.1 times its files' size.
Its seeded scenario draws loads, compactions, pauses, broken streams, wrong bytes, damaged files and restarts.
`WarmRestartTest` restarts real planners on old, empty, corrupt and unwritable directories, and all at once. Its first version of the last case passed although nothing was restored,
since a reloaded file has the same name. It now compares the files' modification times on all planners.
