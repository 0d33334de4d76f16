# TAB2: the catalog commits about four transactions per second

Measured on commit 37bdf6f0. The waits for ticks are [gone](../catalog-commit-latency.md); commits still run one at a time.

Each commit is conditional on the revision of the whole catalog, and returns when all members have activated it, which waits for ticks and heartbeats.
One autocommit `INSERT` into a saved table took 259 ms (median of 16, three planners on a busy machine).
With 40 writers of one table, 149 of them succeeded in about 40 s, with a median of 9 s and a maximum of 17 s. None failed.
Queries were not delayed, and a change of grants took up to 2.3 s.

The fix is to commit a planner's waiting transactions as one entry.

The TAB2 of [the review of known issues](../known-issue-review.md) is another bug with the same id.
