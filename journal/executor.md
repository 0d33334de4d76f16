# The executor: push pipelines in which no sink waits

## Problem

Seven queries in ten are look-ups: up to five fragments of a few rows, with 0.5 ms of CPU for all of
Shunter. The same operators must join 100 million rows in a 2 GiB heap. Connectors push batches into
a sink while they hold a connection, and a planner may own a single connection per backend.

An earlier comparison had settled on our own operators: embedded DuckDB took 4-6 ms of CPU for a
join of 50 by 200 rows, and plain Java batches 0.01 ms.

## Options

These were weighed on paper; only the last was built.

| Design | Why not |
|---|---|
| Pull iterators, with a thread and a queue per fragment | Two hand-offs per fragment, even in a chain where nothing can overlap |
| Push, and the probe side waits for the build side | The waiting statement holds its connection. With one connection, the build side never starts |
| Push, build side first | No deadlock, but independent fragments no longer overlap, and the planner's guess of the smaller side is final |
| Push, and no sink ever waits | Chosen |

A join buffers both inputs as they arrive. When one is complete and the other has proved at least as
large (or the complete one has at most 4,096 rows), it becomes the table and the other streams. The
build side is thus the really smaller one, at the price of buffering as many probe rows as there are
build rows. The only operator that needs a backend per input row, the correlated apply, buffers its
left input first.

## When to start a thread

Each node knows as a bit mask which fragments it needs, and each fragment which ones its inputs
need. At a join, a branch runs first on the calling thread if every other unfinished fragment waits
for all of its fragments anyway. Two simpler rules failed on paper. "Fork if both sides contain a
fragment" forks every bind join. "Compare the fragments that could start now" serializes two bind
joins that hang on the same relation.

Measured with fragments that cost nothing, on a loaded machine, three runs of 300,000:

| Plan | µs |
|---|---|
| One fragment | 2.4-2.7 |
| A chain of three, no thread | 8.9-9.2 |
| A star of three, one extra virtual thread | 39-51 |

One fork costs three times all the rest of a look-up, which is what the rule saves in every chain.

## Stopping early without paying for it

Aborting a statement costs a cancel request and usually the connection, which is more than a short
statement has left to do. So a limit only sets a flag; a partial batch, which is probably the last,
lets the statement end; and a silent statement is cancelled only after 20 ms. A side effect is that
small fragments below a limit or above a cap still report exact, complete row counts to the model.
A session with several statements is not cancelled for this, because its snapshot could not be
verified afterwards.

## Aggregation without merging states

Accumulators could not merge or serialize when this was designed, and those of `array_agg` and the
percentiles still cannot merge. So a group never moves. The first table takes the keys of the first
32,768 rows and then freezes, after which threads look up in it without a lock; that covers
low-cardinality keys and the frequent keys of skewed data. Other rows go to 32 shards, and rows for
which no shard has memory go to disk. DISTINCT and ordered calls reuse the same aggregation and the
external sort. Ten million rows took 0.09-0.27 s in 100 groups and 1.5-1.7 s in ten million.

## Windows

The sorted input is stored in pages that may be on disk, with two bits per row for boundaries, so a
partition has no size limit. The first version recomputed each frame, which is quadratic for a frame
that ends at the partition's end. Once accumulators could merge, a two-stack scheme made it constant
per row: ten million rows in partitions of 100,000 take 3.5 s, sort included, where recomputing
would have accumulated 5 * 10^11 rows.

## Testing

1,100 seeded cases compare joins, applies, aggregates, sorts and windows with naive definitions, at
memory limits from 100 bytes to 256 MiB. Every test ends by asserting that no memory, file, slot or
session is left. They found no wrong answer; the faults that did appear were all about memory, and
are in [spilling.md](spilling.md).

## Behaviour at commit 4f668420

A statement computes for its first 2 ms at once, so a look-up never queues for the CPU. After that,
planning and execution take slices of 2 ms from a [queue](../docs/load.md) that is fair between users, and
then between a user's queries. One user gets at most one slot per two cores, and one more slot is kept for other users.

A cancellation or timeout is noticed within a slice, also inside functions such as `~` and `strpos`.
A single call on a value near its size limit, such as a numeric of 100,000 digits, can take 200 ms more.
With the extended protocol, `statement_timeout` applies to Parse and to Execute separately.

Operators work on columnar batches of up to 4,096 rows or about 2 MiB.
After 16,384 rows, a source processes its batches in parallel, unless their order matters.
One thread builds a join table, merges the runs of a sort that exceeds
a quarter of the query's memory, and evaluates a window partition. A join in a recursion indexes its
invariant input once. A join compares all pairs unless its condition has an equality, an inequality such as `<`,
or a disjunction of these.

| Situation | Behaviour |
|---|---|
| Independent fragments | Run concurrently, each as soon as its keys and tables are ready |
| A [bind join](../docs/placement.md#what-a-plan-can-do) without keys | Sends no statement |
| More than 1,000,000 keys | Several statements in one snapshot, if the fragment allows it |
| A subtree in a recursion or a correlated subquery that does not depend on the iteration | Runs once |
| A correlated subquery | Runs once per distinct set of parameter values, while memory lasts |
| A limit is reached, or a join input is empty | The statement is aborted at its next full batch. One that has returned nothing is cancelled after 20 ms, if it is the query's only statement in that backend |
| A fragment moves [far more rows than expected](../docs/placement.md#adaptive-execution) | The run stops and the server plans again. Finished results are reused if they belong to the same snapshot as everything else from their backend |

A statement takes a slot of its backend's [queue](../docs/load.md) while it runs. A query with several statements
in one backend holds a slot there from the first of them to the last, or from its start if that is so in
several backends.

All queries share 32 spill files, which are unlinked when they are opened.

## Measuring operators

`ExecutorBenchmark` runs plans over fragments that only generate numbers. Its arguments are `lookup`, or one of
`join`, `few-groups`, `many-groups`, `sort`, `top` and `window` with a row count.

```sh
./mvnw -q -pl executor -am package -DskipTests dependency:build-classpath -Dmdep.outputFile=target/test-classpath.txt
java -Xmx2g -XX:MaxGCPauseMillis=25 -XX:+UseCompactObjectHeaders \
  -cp executor/target/classes:executor/target/test-classes:$(cat executor/target/test-classpath.txt) \
  dev.shunter.executor.ExecutorBenchmark join 100000000
```

## Beside DuckDB

`bench operators` on 8 cores of a busy machine, 8 million rows, one run each; the machine's load differed between the runs. Times are in ms.

| Operation | Before | DuckDB then | After | DuckDB then | Change |
|---|---|---|---|---|---|
| 4 groups | 211 | 45 | 138 | 20 | A thread that finds a call's accumulator locked takes a spare one, and the spares are merged at the end |
| 8 rows per group | 992 | 291 | 476 | 137 | Rows for the shards are collected up to 2 MB. Before, each shard got 128 rows per lock |
| Distinct groups | 1,292 | 261 | 438 | 158 | The same |
| Join on two keys | 1,901 | 507 | 759 | 333 | Workers insert into one table by compare-and-swap, with a row number as the key's id |
| Median | 1,595 | 112 | 208 | 122 | Quickselect on each group's primitive values, in place of one sort of all rows |

A partitioned join table was rejected on paper, because every probe batch would have to be partitioned too.
The first draft let waiting threads poll for the builder's tasks. Releasing their CPU slots, so that ordinary workers can run, needs no polling.
What remains in the profile: G1 copying buffered batches (12%), zeroing new arrays (7%), and Snappy (5%).

A second round, measured on commit `37bdf6f0`, with 4 million rows on 7 cores of a busy machine, one run each. The three changes were measured together.

| Time over DuckDB's | Scan | 4 groups | 8 rows per group | Distinct groups | Dense join | Two keys | `lag` | Median | Geometric mean |
|---|---|---|---|---|---|---|---|---|---|
| Before | 6.3 | 4.5 | 2.9 | 4.3 | 1.0 | 3.9 | 1.8 | 2.1 | 2.90 |
| After | 4.8 | 3.0 | 3.4 | 3.5 | 1.1 | 2.9 | 1.3 | 1.7 | 2.41 |

- A lake reader yielded its carrier while it held the scan's lock, so all readers waited for its next turn. It now yields before it decodes. MongoDB's parallel ranges still yield under their lock.
- `KeyIndex` hashed each key twice, and loaded entries ahead only above 2 MiB, although the 32 shards of a grouping share the caches.
- Runs of integers without NULLs are copied in one loop.

The scan runs first, so its time probably includes JIT compilation. Large groupings still take about three times DuckDB's CPU.
