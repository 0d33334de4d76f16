# One state of the lake per query

## Problem

Each table, or partition, was listed once, when a query first needed it. A writer that published
revision N to table A and then to B showed B newer than A in 178 of 115,296 joins. The same cause
has two more forms. A listing is not atomic, so a compaction that writes behind the cursor and deletes
ahead of it loses rows. And a look-up by a declared key listed nothing if it found its key, so it
missed a duplicate in a new file.

## Options

| Option | Verdict |
|---|---|
| List everything again after the query | Doubles the dominant cost. A 10 s query would never succeed beside a new file every few seconds |
| Drop files that are newer than the query's start | `LastModified` has seconds, and for a multipart upload it is the upload's start. Deletions have no time |
| List all of the query's tables twice, before its first statement | The partitions of a bind join are unknown then, so it lists whole tables: 20.6 ms of SeaweedFS's CPU each, against 3.4 for a partition |
| `ListObjectVersions` | Exact, but only in versioned buckets and with another right. Not built |
| Give each listing an interval, and intersect the intervals | Chosen |

## Argument

Take two consecutive listings of a prefix that are equal in every path and version. A version is the
ETag with `LastModified`, or the inode with the modification time, so each listed object existed
without interruption from the end of the first listing to the start of the second. That span is the
listing's interval; further equal listings extend it. The second listing always starts after the query
asked for it. The first may be another query's, so under load the proof costs no request.

The tables of the plan that are always listed whole are pinned together at its first statement.
A query repeats the listings that end too early until all its intervals share an instant. When a later
statement needs another prefix, the earlier prefixes are listed again if necessary. If they are unchanged,
the earlier results also hold at the new instant. Otherwise the attempt fails at once, and its retry pins
all known prefixes together before it reads. A retry that needs still more prefixes runs to its end before
it fails, so the third attempt knows them all. Writes after the last listing never matter, unless they
replace a file that is still to be read.

What remains is an object that both listings miss: created after the first passed its position, and
deleted before the second reached it.

- In a directory that changes the directory's modification time, which is part of the comparison. The
  proof is exact up to the file system's timestamp resolution, as a file's version already was.
- An unversioned S3 bucket has no token that records it. The two listings are at most 1 s apart, so the
  argument assumes that a visible data object lives longer than 1 s plus two listings. To do harm, it
  must also be deleted during the second listing. This is an assumption, not a proof.

No reader of an unversioned bucket can do without it: an object that is renamed behind the cursor of
every listing looks like no object. Refusing all plain Parquet on S3 would be the only exact rule. But
the assumption can be checked. A writer that renames continuously is missed by a listing with a
probability p of at most about 1/e, so two listings agreed on a wrong state with p squared, and most
listings show its objects. A path that vanishes within 1 s of its first listing now discards the next
16 equal listings, which leaves p to the 18th. Appends, replacements and compactions of older files cost
nothing more. A writer whose short-lived objects no listing has ever shown remains undetectable.

The search fails with 40001 after 8 rounds and 2 s. That happens if a prefix changes during every
listing, for example a whole-table listing of 3 s beside a new file every 2 s.

## Narrowed listings

The prefix `v=a-b/` was constructed from the predicate, which missed `v=a%2Db/`, a file beside the
partitions, and a new `_delta_log/`. Now the table's directory is listed with a delimiter, and the
predicate is evaluated on the names that exist. That also prunes by numbers, dates and any expression.

SeaweedFS 36 partitions, 300 requests each, on a loaded machine:

| Request | Server CPU, ms |
|---|---|
| Whole table | 20.6 |
| Directory names | 5.5 |
| One partition | 3.4 |
| HEAD | 2.5 |
| Read of 30 kB | 3.2 |

So correctness costs a query by partition 5.5 ms, and a look-up by key without a partition 20.6 ms, before
sharing. A directory costs 0.47 ms within a whole listing, so tables of up to 12 partitions are listed whole.

One case depended on the schema refresh. A large table's files all repeat their directory's value in a
stored column, and then a new file stores other values. Until a query listed it, others pruned it by its
directory, and afterwards they did not.

| Option | Verdict |
|---|---|
| The directory always wins, as in Hive | Turns a stored 13:30 under `created=2024-01-01` into midnight |
| Always list the whole table | Exact, but a query's cost grows with partitions that it does not read |
| Narrow only by columns that directories define: declared in `partitioned_by`, or absent from a file | Chosen. Spark, Hive, Arrow and DuckDB omit the column by default, so their tables stay narrowed. A contradicting file is then an error, and never changes the column's meaning. Other tables are listed whole, and pruned by their footers |

The sandbox's files store their partition column, so its configuration declares it.

## Rules at commit 4f668420

A query lists the tables that it reads, so it sees every change that preceded it, including new
columns. A new column in a partition that it does not list takes effect within `refresh_interval`.

All tables of a query are read as they were at one instant. Listings are repeated until each one agrees
with the one before it, and each read asserts the listed version of its file. If a file is replaced
meanwhile, the query is retried.

S3 has no atomic listing and keeps no trace of a deleted object, so agreeing listings prove a state
only if objects live longer than a second. Once a planner sees a shorter life, it requires 18 equal
listings, and fails with 40001 if the files keep changing. It cannot detect an object that no listing
has shown. Names that start with `_`, Delta Lake, Iceberg and local directories are not affected.

## An overwrite that raised nothing

`SnapshotTest.seesEveryEarlierChangeAndPinsFilesPerSession` once got no error when a session read a local file again after its overwrite.
The guess was `PinnedContents`, but 600 tries with new and renamed files all raised the error. The missing step was a second read after
the version had become stable, which caches the file's summary, so that the third read needs only the pinned content. With it, 25 of 100 tries with a
new file and 100 of 100 with a renamed one raised nothing. All 125 returned the session's own earlier rows, and a new session the new ones, so no answer
was wrong. The test had assumed that its file was over 20 ms old; it now waits for that, and keeps its assertion.
`neverReadsALaterVersionOfAFileThatWasJustRenamed` covers the other case.
