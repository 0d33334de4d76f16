# Lake scans of many small files

## Problem

In the fault check, a table of about a thousand one-row files took over 60 s to read on an overloaded
machine, instead of ending or getting 53000 ([promise-check.md](promise-check.md)). The planner
predicts from rows, so it gave such a scan one connection, and the requests ran one by one. Overload was
detected only in the queue for connections, which these queries had passed.

## Options

| Option | Verdict |
|---|---|
| Keep the bytes of files that the footer's read covers | A table cache; rejected |
| Take constant columns from the statistics | Would answer one-row files without a read, and hide the fault for two rows |
| Send 16 requests at once regardless | Would break `max_connections` |
| Borrow free slots once the number of requests is known | Chosen. Under overload there are none, so it does not suffice |
| A fixed limit on a scan's time | Would refuse a large scan on a distant, idle store |
| Refuse when reads queue in the store | Chosen |

A small read is allowed 20 times the store's fastest recent response, per thread of the scan. The
excess is summed, and at 5 s the scan fails with 53000. Fast reads earn credit, so a heavy tail alone
never refuses a scan, and one read counts for at most 250 ms, so neither does a pause.

## Results

An 8-core VM with SeaweedFS, one planner, and a table of 1,000 files of 16 KB.

| | Before | After |
|---|---|---|
| One client, median of three rounds, s | 0.72, 0.44, 0.54 | 0.40, 0.20, 0.25 |
| 80 clients beside 24 busy loops | 192 answers, the slowest in 30 s | 266 answers, the slowest in 33 s |
| 80 clients beside 100 busy loops | 100 answers, and 8 timeouts at 60 s | 27 answers and no timeout; the slowest outcome took 28 s |

Each overloaded case ran once. In the last one, the scan's own rule refused 78 queries, and admission,
which had also changed in between, refused about 420. Before, most of the time had been spent outside
execution (37 s against 3 s on average), so the rule alone would not have been enough.

## A table of 100,000 local files (SCALE6, open)

Each file has ten rows, and 100 files form a partition. With names such as `part7.parquet`, [the rule](lake-table-rule.md) refuses the table unless it is declared, and each refusal takes 3 s.
With names such as `part-7.parquet`, one run on four cores at a load average of 85 gave, as the best of three executions: one partition 0.05 s, `LIMIT 1` 1.3 s, a look-up by key 2.0 s, `count(*)` 6.6 s (pyarrow: 15 s).
The goal for the look-up is 1 s. It was not profiled.
