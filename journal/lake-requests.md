# Fewer S3 requests per query

## Problem

A request costs SeaweedFS 1 to 3 ms of CPU almost whatever its size. A look-up by a column that the
files are not sorted by read 15 MB in 32 to 40 requests. And [exact snapshots](lake-snapshots.md)
doubled the listings, since a look-up by key can no longer skip them.

| Request, 36 partitions | Server CPU with 1 client, ms | With 6 |
|---|---|---|
| Whole table | 19.8 | 10.7 |
| Directory names | 5.0 | 2.1 |
| One partition | 3.2 | 1.1 |
| Read of 30 kB, or of 200 kB | 4.1, 4.2 | 1.9, 2.0 |

## Options

| Option | Result |
|---|---|
| Hashes of a row group's keys, built when a look-up read it for no match | Chosen. 4 bytes per distinct key, and no request of its own. A Bloom filter is a third of that, but at 1% false positives it passes most row groups for 100 bind keys |
| Copies of compressed chunks, by object version | Chosen. The query's listing is the validation, so a hit costs nothing |
| List a table's levels concurrently, predicted from the previous listing; list first those that need two listings; join a pending listing of the whole table | Chosen, and not measured one by one |
| Pause between listings in proportion to how many queries shared the last | Rejected. At 200 queries/s, listings per query fell from 1.36 and 1.37 to 1.18 and 1.21, but SeaweedFS's CPU was 5.7 and 7.7 ms without and 7.8 and 6.5 with it |
| A smaller `max-keys`, in case the server allocates by it | Wrong guess: 11.1 ms against 10.7 |

## Results

One planner, SeaweedFS at scale 1 with `sandbox write`, and pgbench with the lake's fragments of the peak
mix, skewed to recent months. A proxy counted requests. 55 queries/s is one planner's share of the peak.
Each row is one run of 3 to 9 s on a shared machine, so only the counts are reliable. Figures are per query.

| Queries | Build | Listings | Reads | kB | SeaweedFS CPU, ms |
|---|---|---|---|---|---|
| Mix, 55/s | 1b18e1a | 0.94 | 1.43 | 380 | 9.6 |
| | Hashes, no copies | 1.93 | 0.80 | 95 | 12.2 |
| | And 3 MB of copies | 2.07 | 0.33 | 42 | 11.2 |
| | And 64 MB | 1.93 | 0.01 | 7 | 12.4 |
| Mix, 200/s | 1b18e1a | 0.91 | 1.46 | 399 | 7.4 |
| | Hashes, no copies | 1.49 | 0.78 | 100 | 6.1 |
| | And 3 MB | 1.60 | 0.31 | 39 | 6.9 |
| | And 64 MB | 1.47 | 0.01 | 6 | 7.5 |
| By order, any month | 1b18e1a | 1.00 | 31.9 | 15,214 | 105 |
| | Hashes, no copies | 1.05 | 1.2 | 155 | 26 |
| By customer, any month | 1b18e1a | 1.00 | 39.9 | 15,551 | 119 |
| | Hashes, no copies | 1.00 | 5.7 | 512 | 27 |

On the mix, the saved reads about pay for the added listings, and no more. What remains is the listing of
a whole table for each look-up by invoice number: SeaweedFS makes one internal call per directory, and
S3's API has no cheaper proof that no partition gained a file. A Delta or Iceberg table needs one listing
of one directory instead.
