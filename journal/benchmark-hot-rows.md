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
| Row versions in the reference, selected by one setting per backend | Chosen: any combination of states costs one `SET` and one query |

The earlier entry rejected this because a query has "thousands of candidate states". That was the wrong count. Most commits do not
change a given answer, so the earliest state usually matches at once. Otherwise the search bisects each backend's states for those that change
the answer, and tries their combinations. A value that changes and changes back defeats bisection, so "wrong" is reported only after
every combination. At 2,000 evaluations the answer is "undecided", which also fails the run.

Views lose the primary key that `GROUP BY id` with other output columns needs, and ORMs write that. Row policies on the table would keep it, but
`*` would show the version columns. So the reference moves the constraint to the view in `pg_constraint`.

The commits to one backend are serialized by a lock in the writer. Otherwise two overlapping commits would have an unknown order.

## Leaving the sandbox usable

Changed rows would make every later run on the sandbox wrong. A journal of all commits would repair the reference, but each target would
meet other data. The writers restore the touched keys and delete their inserts instead. `sandbox write` still only appends, since
programs compare its answers with the generated files.

## Evidence

`WriteLoadTest` runs the writers against one PostgreSQL server. All answers pass. With commits that are applied 100 ms after their
acknowledgement, and with transactions that are committed statement by statement, the check reports wrong answers.
