# The latency of a catalog commit

## Problem

A `GRANT` took 210 to 300 ms on three planners, and 24 ms in PostgreSQL, including the connection. So did every commit of a view or a saved table, and the cluster managed four to six per second.

The times came in steps of 50 ms, which pointed at timers and not at work. A node activates a version once every reachable member has reported it, and three waits followed each other:

| Wait | Up to |
|---|---|
| A member reports its applied version only in its periodic heartbeat | 250 ms |
| The activation is decided at the next tick | 50 ms |
| The proposer polls its active version once per tick | 50 ms |

## Options

| Option | Verdict |
|---|---|
| A heartbeat at once after a change of the definitions, an activation when it arrives, and a poll of 1 ms | Chosen. No message changes, so a member of the previous release only keeps the old delay |
| The same for every model version | Not built: no client waits for one |
| The proposer asks each member, and activates alone | Not built. It needs N messages instead of N², but a second rule for activations. Worth it if commits are frequent with dozens of planners |
| Commit a planner's waiting transactions as one entry | Not built. It helps only concurrent writers, and each editor would have to see the others' changes |

## Result

Three planners on four cores of a machine with a load average of 70, with 650 users and 10,000 grants. The three waits were removed together, and not measured alone.

| | Before | After |
|---|---|---|
| One `GRANT`, median through each planner | 212 to 264 ms, of 5 | 11 to 15 ms, of 60; 40 to 65 ms just after a start |
| 16 clients of one planner | Not measured | 50 per second, and the slowest 1.8 s |

Concurrent commits still conflict on the revision of the whole catalog, and the loser repeats without priority. While a member is unreachable, each commit waits a further 500 ms for the read lease of an earlier release.
