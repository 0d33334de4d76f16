# Sandbox data and processes

## Generator

The data must be reproducible from a seed at any scale, agree across tables (an order's amount is
the sum of its lines; a shipment has its order's customer), and be ready in seconds.

Every value is a DuckDB macro of a hashed key, so no table is joined with another, and the thread
count cannot change the result. All tables read one stored table of integers, which DuckDB scans in
parallel. Scale 1 (16 million rows) takes 2.2 s on 32 shared cores, and validating it 0.8 s. A
generator in Java was not tried: it would have needed a Parquet writer as well.

Scale 30 took 134 s on 6 shared cores and wrote 7 GB; DuckDB used 23 GB of the machine's memory.

Zipf ranks are permuted by the seed. With rank equal to key, a range predicate on small ids would
select all hot keys, and a planner could be tuned to "customer 1 is hot".

## Growth

Generating a larger scale would be the most realistic growth, but does not work on a user's files,
and would move existing rows in time. Copying rows with shifted keys works on any data. Its cost is
that ids no longer increase with dates. Keys of other backends stay as they are, so that joins across
backends really change their cardinality, which is the point of a drift test.

## PostgreSQL under root

PostgreSQL refuses root, and `nobody` cannot reach a checkout under /root. Keeping
`CAP_DAC_OVERRIDE` across the change of user would need no copy, but would give everyone who can
reach the password-free port write access to every file. So the installation and, while the server
runs, the data move to /var/tmp instead.

## Process control

- A process that is exiting loses its command line before it closes its sockets. Treating that as
  "ended" made MongoDB's restart fail with "Address already in use".
- Free ports were first taken from below 32768, but some machines start their ephemeral range at
  16384. The allocator now reads that range.
- ClickHouse holds a whole Parquet request in memory, and ran out of it at 400 million rows. With
  pieces of 64 MB, 58 million rows loaded in 43 s with a peak of 2.5 GB.
- After a power loss, `process.json` was empty and `start` failed. State files are now synced.
- SeaweedFS's first write takes 14 s. Probing it too early was the wrong guess: the master waits a
  fixed time for volume servers after it becomes leader. Neo4j's start and load take longer and run
  beside it, so this stays. Its orderly shutdown took 15 s and gains nothing, so it is killed.

## The data and the Java interface at commit 4f668420

- Customers, carriers, lanes and busy hubs follow Zipf's law with exponent 1. The seed decides which keys are hot.
- Ids increase with time, the daily volume grows, and an order's status depends on its age.
- 0.2% of most foreign keys match no row.
- Text includes quotes, backslashes, empty strings, trailing spaces and supplementary characters.

`grow` copies existing rows, so it works on any data. Each copy shifts the integer primary keys of
the backend's growing tables, and the columns of the same name. Keys of other backends stay: after
`grow warehouse --factor 3`, every order has three times as many shipments. The copies keep their
dates. `DIR/data` holds the generated rows, and `DIR/added` those that `grow` added.

In Neo4j, a relationship whose key matches no node ends at a node with the extra label
`Placeholder`, which the node table excludes.

`Sandbox.up(SandboxOptions.createBuilder(directory)...build())` does the same, and adds `kill`,
`pause`, `resume`, `openWriteSession` and `setNetworkConditions`. Its processes stop when the JVM exits.
`DatasetSchema.withKind` and `moveTable` put tables into other backends. `ReferenceDatabase` starts
the PostgreSQL reference for a dataset.
