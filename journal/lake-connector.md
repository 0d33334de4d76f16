# Reading the lake with low latency and no stale result

Superseded by [lake-requests](lake-requests.md) as to caching and look-ups by unsorted columns, by [lake-snapshots](lake-snapshots.md) as to declared keys,
and by [lake-table-formats](lake-table-formats.md) as to credentials.

## Problem

About 12% of the peak mix reads Parquet on S3, mostly for one row. A query must see every file that
changed before it started, so only footers and indexes may be cached. On SeaweedFS a request costs
2 to 3 ms of server CPU, about as much as transferring 1 MB. The number of requests therefore
matters more than the bytes.

## Decoding

| Option | Finding |
|---|---|
| Hardwood's public readers | 4 to 18 ms for a selective query. They take a file, not a parsed footer, start workers for each column, and have no predicate for a sorted key set over all types |
| parquet-java | 17 jars and Hadoop; half the scan rate in that survey |
| Hardwood's footer parser and page decoder, called from the query's thread | Chosen. These classes are in Hardwood's `internal` packages, so its version is pinned, and the format tests must pass before an upgrade |

Hardwood's Snappy decompressor keeps direct buffers in thread-locals. With a virtual thread per query
that would allocate native memory per query, so the connector supplies array decompressors. This was
decided from the code, and not measured.

A column is decoded only for the pages in which a row passed the earlier conjuncts. All needed byte
ranges of a file are still fetched together, with gaps up to 512 KiB: fetching the filter column
first would save bytes, but add a request to every look-up.

## Pruning

One test over value ranges serves partitions, row groups and pages. Bind keys are sorted once, and
each zone takes one binary search. Three things in Parquet statistics would give wrong answers:

- NaN is omitted, and PostgreSQL orders it above every number. The maximum of a floating-point
  column is never used.
- The deprecated `min` and `max` fields compare bytes as signed. They are used only for signed types.
- A truncated text bound can end inside a character. A bound that is not a valid value is unknown.

A test compares random predicates, pruned and unpruned, over files from parquet-java and DuckDB.

Wrong guess: that `invoices.order_id`, which rises with the sort key, would prune well. 0.2% of the
keys are orphans above every real key, so each row group's maximum is useless, and a look-up without
a month reads every earlier file: 113 ms at scale 0.2 against 6 ms with two months. A Bloom filter
built on first read would fix that; it is not built, because 0.125% of the mix needs it.

## Listing

Narrowing and pinning are superseded by [lake-snapshots](lake-snapshots.md).

| Option | Result |
|---|---|
| Cache the list for a second | Stale, so rejected |
| One listing per query | Right, but SeaweedFS takes about 9 ms for 36 partition directories |
| Share a listing among the queries that arrived before it started | Chosen: at most one request in flight per prefix and node, for up to one more listing of latency |
| List only the partitions that the predicate names | Chosen, for up to four values |

The first version narrowed the prefix only for sessions with one statement and for equality. Bind
joins count as several statements, so most look-ups listed the whole table. Now each directory keeps
the files of the first listing that covered it, and a later, wider listing is merged with it.

## CPU per look-up

A profile of look-ups (675 samples) put 21% in the AWS request signer, 25% in the HTTP client and 8%
in parsing the listing's XML; decoding pages was 5%. A signature covers neither `Range` nor
`If-Match`, so signed requests are reused for a minute. A parsed listing is reused when the
response's bytes are equal.

Connector alone against SeaweedFS, scale 0.2, one client, on 8 cores of a machine with a load average
of 90 to 100, so only large differences mean anything. CPU excludes JIT compilation, which was
subtracted. The three changes (signature, parsing, narrower listing) were measured together; only the
third affects the last row's latency much, and it does not apply to the first two.

| Look-up | Before: p50 / CPU ms | After |
|---|---|---|
| Invoice by id, 36 partitions | 17 to 19 / 3.9 to 5.3 | 13 to 15 / 2.1 to 2.3 |
| Fuel price by date, one file | 7.0 to 8.6 / 3.0 to 3.5 | 4.9 to 5.3 / 1.1 to 1.5 |
| Invoice by order in two months | 14.6 to 15.3 / up to 3.9 | 6.3 to 7.6 / 2.6 to 2.9 |

The earlier runs also had the profiler on. What remains is mostly the server's time for two requests
in sequence. Reading speculatively from the previous list, while the new listing runs, would hide
one of them. Look-ups by primary key now omit the listing instead, which these figures predate.

The AWS SDK's S3 client was not tried. Its default credential chain contacts the instance metadata
address, and only GET is needed.

## Reading the format and Hardwood's known bugs

Hardwood 1.0.1 is the newest release that we can get, and its issue tracker lists later findings.
The first three were reproduced by a test before the fix.

| Finding | Effect | Fix |
|---|---|---|
| parquet-java annotates INTERVAL also as UNKNOWN ([1217](https://github.com/hardwood-hq/hardwood/issues/1217)) | The column was all NULL | The annotation is removed |
| Our own dictionary reading skipped the page's checksum | A damaged value was returned | Checked |
| Levels are always decoded as RLE ([569](https://github.com/hardwood-hq/hardwood/issues/569)) | No error for `BIT_PACKED` | Refused |
| An unknown logical type looks unannotated ([776](https://github.com/hardwood-hq/hardwood/issues/776)) | Bounds in another order could prune matches | No bounds for `bytea` |
| Bounds are undefined without `column_orders` | The same | Only signed ones are used then |
| S3's `SlowDown` is throttling | It was HV00N, and failed the health check | 53000 |

A declared primary key is still trusted. Nothing is declared by default, the planner relies on it as
well, and verifying it would read the key of every file after each change.

## Pushdown at commit 4f668420

Filters and projections with any non-volatile expression, and LIMIT with OFFSET.

| Level | Skipped by |
|---|---|
| Partition | Any predicate on partition columns alone that cannot fail, and the predicates below |
| File, row group, and page if the file has page indexes | Comparisons, IN lists, bind-join keys and IS [NOT] NULL, combined with AND and OR |
| Row group, by an unsorted column | Equality on an integer, text, UUID, date or timestamp. A look-up that finds nothing in a row group remembers hashes of its keys, in up to 1/32 of the heap |
| Column | A column is decoded only for pages in which a row passed the earlier conjuncts |

Look-ups are fastest on files that are sorted by the key and have page indexes or row groups of a few
thousand rows. A scan of many files sends up to 16 requests at once, while half of the backend's
connections are free.
