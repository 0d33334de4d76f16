# Lake look-ups without a listing

Superseded by [lake-snapshots](lake-snapshots.md).

## Problem

SeaweedFS used 1.2 ms of CPU per query of the peak mix at scale 0.1, although only one query in eight reads the
lake. Its CPU for one client's queries at scale 1, on a heavily loaded machine:

| Query | Requests | Server CPU, ms |
|---|---|---|
| An invoice by id | List 36 partitions, read | 33 |
| An id that statistics exclude | List 36 partitions | 25 |
| One month | List one partition, read | 4.9 |
| One month, excluded by statistics | List one partition | 4.0 |

SeaweedFS makes an internal gRPC call for each directory. A query must see every earlier change, so
the list cannot be cached.

## Options

| Option | Finding |
|---|---|
| Space listings, so that more queries share one | At 17 such listings a second per planner, halving them would add 60 ms to each |
| Read from the previous list while the new listing runs | Hides latency, and saves no CPU |
| Read from the previous list, and list only if a primary key value is missing | Chosen |
| For a range of partitions, list the directory names first | Not built: 1% of the mix, about 0.1 ms per query |

The read asserts the file's ETag, so a row that it finds is in the table at that moment. The key is
declared unique, so no other file can hold another. If a key is missing, the table is listed; if the
list is unchanged, the rows already read are the result, so a miss costs no further request.

Three cases would have given wrong answers:

- A key made of partition values matches without any read, so nothing asserts that the file exists.
  Such look-ups always list.
- A later statement of the query may list the table and not see the file that the look-up read.
  `verifySnapshot` detects that, and the query is retried.
- After a listing, a look-up could find a newer file in another query's list. It uses the pinned one.

If the data breaks the declared key, a duplicate in a new file is missed until a look-up lists again.

## Results

One planner, PostgreSQL and SeaweedFS on an 8-core VM, scale 1, pgbench with uniform keys at 100
queries/s, two runs of 6 s for each build. SeaweedFS's figure includes 0.5 ms of idle work.

| Invoice by id | p50, ms | p99, ms | Planner CPU, ms | SeaweedFS CPU, ms |
|---|---|---|---|---|
| Listing | 18.1, 18.4 | 29, 31 | 5.0, 4.7 | 13.9, 14.6 |
| Previous list first | 5.5, 4.7 | 11, 8.6 | 4.0, 3.6 | 4.2, 4.0 |

Six clients that also looked up orders went from 387 to 1,307 queries/s. In the saturated peak mix the
gain is below the noise: SeaweedFS used 0.71 ms per query in one run before, and 0.57 to 0.84 in eight after. Presumably
slow listings were already shared there.

## At scale 30

- p99 was 60 ms, always for the same ids. I first suspected missing keys or reads across two of
  SeaweedFS's 4 MB chunks; `perf` showed `compress/flate`. SeaweedFS compresses a chunk that has no
  content type and looks compressible, and inflates all of it for each range read. The sandbox now
  uploads with a content type: p99 60-64 ms before, 13-22 ms in five of six runs after, and 86 in one.
- Testing all 3,700 row groups took about a tenth of the planner's samples. Each file's merged range is now
  tested first. The gain was below the noise: 5.1 to 7.0 ms of CPU before, 4.9 to 7.1 after.
- What remains is decompressing the row group's columns (18% of the samples), since a Snappy page
  cannot be decoded in part.
