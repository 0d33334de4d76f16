# Checking answers while writers change the rows that are read

## Problem

The [first writers](benchmark-writers.md) only added rows that no template selected. A stale copy of a hot row, or half of a
transaction, could not make any template's answer wrong. They also waited for MongoDB's majority, which hid that a `w: 1` writer
adds 90 ms to each read.

## Options for the check

| Option | Verdict |
|---|---|
| Invariants, such as an order's total against its lines | Sees only the queries written for them, and no staleness |
| Replay the commits in time order, and evaluate each query at every instant of its run | Backends share no instant, so a right answer can combine states that never coexisted |
| Apply the missing commits in a transaction that is rolled back | Concurrent checkers would wait for each other's locks on the hot rows |
| Row versions in the reference, selected by one setting per stream of commits | Chosen: any combination of states costs one `SET` and one query |

The earlier entry rejected this because a query has "thousands of candidate states". That was the wrong count. Most commits do not
change a given answer, so the earliest state usually matches at once. Otherwise the search bisects each backend's states for those that change
the answer, and tries their combinations. A value that changes and changes back defeats bisection, so "wrong" is reported only after
every combination. 

Bisection alone, with 2,000 evaluations, left 3 of 90,991 answers undecided at 1,200 queries/s: queries of a cold cluster that ran for 14 s, over
3,500 states of one backend. So a pattern search now runs first, which follows the distance between the answers. Undecided answers get
four times the evaluations in each further pass, until a timeout.

That run also had 5 wrong answers, each off by a cent. The writer was wrong: ClickHouse reads `SET amount = 8.62` as a float, and stores 8.61.

Views lose the primary key that `GROUP BY id` with other output columns needs, and ORMs write that. Row policies on the table would keep it, but
`*` would show the version columns. So the reference moves the constraint to the view in `pg_constraint`.

At first a lock serialized the commits to each backend, so that they had a known order. That made the benchmark easier: at 1,200 queries/s, a writer fell
78 s behind in 90 s. Streams change disjoint rows, so their commits commute. A state is now a commit count per stream, and it is possible if
all its commits started before any other ended.

## Leaving the sandbox usable

Changed rows would make every later run on the sandbox wrong. A journal of all commits would repair the reference, but each target would
meet other data. The writers restore the touched keys and delete their inserts instead. `sandbox write` still only appends, since
programs compare its answers with the generated files.

## Evidence

`WriteLoadTest` runs the writers against one PostgreSQL server. All answers pass. With commits that are applied 100 ms after their
acknowledgement, and with transactions that are committed statement by statement, the check reports wrong answers.
