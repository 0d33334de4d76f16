# Delta Lake and Iceberg

## Problem

Most lakes use a table format, and Shunter could only refuse them.

## Options

| Option | Verdict |
|---|---|
| Parse the logs ourselves | Rejected: checkpoints, reader features and the rules for which deletes apply are the hard part, and they change |
| The libraries' own readers | Delta Kernel's default engine brings 49 MB of Hadoop, and both would bypass page pruning, bind keys and version checks |
| The libraries plan, and the existing scan reads | Chosen |

Both formats reduce to a schema and a list of files. Each file has a `LogEntry`: ranges, constants, the
field of each column, and a bit set of deleted rows. Equality deletes also become such a bit set, by
reading the key columns once per file and version, so the scan has one kind of delete.

Delta's checkpoints are Parquet, and Kernel expects the engine to read them. Every column of a checkpoint
is a struct, which our reader already returns as JSON, so the rows go through Kernel's JSON handler.
That left Kernel's default engine with no dependency at all.

A whole version is planned once and shared, instead of passing each query's predicate to the library.
A query then costs one listing of the log, or one request to the catalog, and the snapshot argument of
[lake-snapshots](lake-snapshots.md) applies unchanged, because a log's version never recurs. The price
is memory per file, and a replay after each commit, from cached bytes. Neither was measured on a large table.

A struct is jsonb with the file's member names. After a rename or a drop inside it, that would be wrong,
so the column is refused in such files.

## Iceberg without its catalog

At first the metadata file with the highest number was current. A catalog's writer creates
`00007-UUID.metadata.json` and then asks the catalog to commit it, so a running or failed commit was
read as data. Nothing in the files tells the two apart, and age does not either, since a crashed writer's
file stays. Such tables are now refused without `iceberg_catalog` or `iceberg_assume_committed`.
`vN.metadata.json` is committed by its own creation, and needs neither.

## Credentials

The SDK's chain is an option, not the default. A configuration without keys was anonymous, and would
otherwise send the machine's session token to whatever endpoint it names. The SDK's S3 client is still not
used: only its credential providers and its signer are.

## Checks

The tests write Iceberg metadata with Apache Iceberg's library, and Delta logs by hand. The REST catalog
in the tests is a mock. Once, outside the suite, tables from delta-rs (partitions, delete, update,
compaction, checkpoint, new column) and PyIceberg (partition evolution, delete, rename) were read through psql, with the writers' own rows.
