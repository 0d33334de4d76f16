# HIST31, HIST32: refusals that no fault explains (open)

**Found by** `bench faults` with the command of [the results](../docs/promises.md#results), once its check required a fault for 53000.

**HIST31.** In the warm-up, without a fault, PostgreSQL, ClickHouse and Neo4j are reported as overloaded. One run each:

| Commit | 53000 outside all faults | Lost connections (08006) |
|---|---|---|
| 98c91eca | 0 | 6 |
| bd8b1ac9 | 4,255 | 0 |
| 033f5ed9 | 4,978 and 1,043 | 5 and 0 |

The cause is not traced. The suspect is the refusal of a backlog once its waits reach 10 s after a start, where 98c91eca allowed 60 s.

**HIST32.** Nine queries of one planner got HV00N for a healthy MongoDB backend, about when that planner resumed from SIGSTOP. The cause is not traced.

Neither had an attempt, and neither has a test.
