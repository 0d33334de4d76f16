# One meter per thread for CPU, cancellation and transient memory

**Problem.** One statement could end or freeze a planner. Batches were counted in rows, so 4,200 texts of 640 kB ended
each leader that probed them. Every reservation got 1 MiB unconditionally, and 1,500 `count(DISTINCT)` calls made thousands.
A join whose condition rejected all pairs never yielded its carrier. `pg_sleep` occupied the worker pool. A spilled input
opened 256 files.

## Decisions

Alternatives were rejected on paper unless a figure is given.

| Question | Chosen | Rejected |
|---|---|---|
| How loops reach the limits | A scoped `WorkMeter`. `Texts.checkLength` and `checkElementCount` charge it, so every function that had a size check also reserves memory | A parameter: comparators, codecs and parsers have no context |
| Threads of long work | Virtual threads, with 2 ms slices of a `SiteQueue`'s long lane | The platform pool: a task could not be suspended, and a query's own thread was outside it |
| Look-ups | No slot for the first 2 ms; the clock is first read after 8,192 steps | The short lane: a lock per query, though half of the carriers are free anyway |
| A thread that blocks with a slot | A timer revokes the slot, only while others wait | Releasing at each blocking call: a thread queued inside a monitor deadlocks those that wait for the monitor with a slot |
| A user's share of memory and disk | A fraction of what other users leave | A fixed half: two users fill the node, and a single service account wastes half |
| Spill descriptors | 32 files of 4 KiB pages per node, truncated after the last used page | A file per query: cursors outlive queries. A shared `FileChannel`: an interrupt closes it for everyone |
| Probes | 16 rows give the width, which bounds the sample to 64 MB | `left(text, n)`: not every backend takes it |

## Measurements

One planner with a 1 GB heap and `ActiveProcessorCount=4`, not pinned, on 32 cores at a load average of 37 to 65. One user
ran 16 copies of a query. Another ran PostgreSQL look-ups in a closed loop for 5 s, then a distinct count of 300,000 rows.
Each cell is idle, then loaded, in milliseconds.

| Load | Look-up p99 | Count p50 | Slowest of 16 cancellations |
|---|---|---|---|
| Join on `md5(...) = 'x'` | 6.7, 6.4 | 85, 159 | 11 |
| The same again | 6.1, 7.7 | 86, 152 | 5 |
| `pg_sleep` in parallel batches | 4.0, 7.7 | 84, 88 | 23 |
| A regular expression | 5.8, 5.6 | 95, 149 | 3 |

`ExecutorBenchmark` on 10 million rows at load 25, in seconds, three runs in one JVM each:

| Plan | Worker pool | Time slices |
|---|---|---|
| `join` | 1.82, 1.06, 1.08 | 1.89, 0.93, 0.90 |
| `many-groups` | 2.06, 1.37, 1.21 | 2.41, 1.47, 1.55 |
| `sort` | 2.03, 1.45, 1.54 | 1.98, 1.59, 1.44 |

`SELECT *` of 1,500 values of 1 MB returned all rows from each of the five engines (the lake as a directory).

## What the tests found

`IsolationTest` ran 1,180 generated queries on a 512 MB heap, 8 at a time on 2 carriers, with a timeout of 2 s. None ended the
planner or failed the second user.

| Finding | Cause |
|---|---|
| Timeouts were 25 ms late at the median, but 10.6 s at p99 | Keys and comparisons of large jsonb values were not charged. With the charge, other seeds gave 20 ms, 149 ms at p90 and 982 ms at p99. The latest are very long texts, probably since Parse has its own timeout |
| Stack samples of threads that ran 60 ms without a check | At most 200 ms, in `new BigDecimal` of 100,000 digits. It remains |
| A query with a limit of 1 MiB held 11 MB | The index of its spilled blocks had never been counted. It now counts for the user; counted for the query, it would make the blocks still smaller |
| Neo4j discovery ended the planner | Its sample held 1,000 whole values |
| A row of 600 MB ended it | The thread of a parallel range had no meter. Such a thread now has an eighth of the heap |
| MongoDB's prefix sort read only its first batch | Found by reading: batches that end by size would have made its answer wrong |
| 27 of 60 concurrent scans of 1 MB values got 53200 | Results could take 65% of the memory, which left 15% for rows in flight. Now 55%, not measured again |

Connectors decode without a slot and yield after each batch, so their CPU use is bounded only by connection slots.
