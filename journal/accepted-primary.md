# The accepted primary

## Problem

With `failover_hosts`, each planner decided alone which PostgreSQL server had the valid history. Three rounds of fixes added WAL positions, uptimes, replay times and
transaction ids to that decision, and each traded one stale answer for another: [REL91](bugs/REL91-promoted-copy-displaces-the-primary.md),
[REL100](bugs/REL100-standby-of-a-former-primary.md), [REL101](bugs/REL101-former-primary-as-a-standby.md), [REL102](bugs/REL102-failover-to-an-unused-copy.md),
[HIST11](bugs/HIST11-failback-to-a-former-primary.md) and [KA24](bugs/KA24-lagging-standby.md). An unfenced failover and the test of a promotion leave equal states, so no rule over those states is right.
A restart also erased what a planner had seen.

## Options

| Option | Outcome |
|---|---|
| Read a standby that has replayed the primary's position | If the primary responds, it can be read itself. If not, its position is unknown |
| Commit the highest WAL position that any query has seen | A commit per query, and a valid successor can be behind |
| Prefer the later timeline | Two promoted copies get the same timeline, and a test copy has a later one than the primary |
| Prefer the server with more writes, or the one that survives | Trades REL91 for HIST11 |
| Record each primary in the catalog, and refuse while there are two | Chosen |

## Design

The section `primaries` has one list per backend. An entry is a process at one address: host, system identifier, timeline and the postmaster's start time. One process is the accepted primary; more are a conflict.
`HostRoles` has the rules, without I/O:

1. A primary of the same system, on the same or a later timeline, replaces the entry of its own address. That is a restart, or a virtual address that has moved.
   Without a conflict, it also replaces the entries of the process's other addresses ([REL110](bugs/REL110-restart-behind-two-poolers.md)).
2. Primaries on later timelines replace a single process that no longer responds as a primary.
3. An entry ends when its host is a standby that can follow a running primary.
4. Any other running primary is added.

A change rests on a second reading of the hosts, made after the record was read, and is a compare-and-set. That reading omits hosts that have just timed out ([HIST70](bugs/HIST70-slow-failover-from-a-silent-primary.md)).

- **The start time** is only compared for equality. Without it, two poolers before one server would be a conflict. It also makes the check in each transaction two function calls, without a read of the control file.
- **Rule 3 needs the timeline.** The first design ended a conflict whenever one side was a standby. But a failover manager can restart the valid primary in recovery, which would have selected the former one.
- **Entries of unlisted hosts stay, and are ignored.** If a planner deleted them, one with the older configuration would add them again at each health check, at a model version each.
- **The reset replaces the record in one commit**, and only if exactly one primary responds. Deleting the record would let whichever planner looks next decide, and tell the operator nothing.
- **A planner can lag.** If a query's commit reveals a new record for one of its backends, the query runs again, as after a change of views. `PrimaryChangeTest` forces this order of events.
- **Before the section is writable**, the same rules run on a record in memory, which is merged into the catalog afterwards. Refusing every failover instead would protect nothing, since a restarted planner has no record either.
  An upgrade of three planners from 38670cd3, with a failover and a brief return of the former primary while two were upgraded, ended with the conflict on all three.

ClickHouse and Neo4j Community show nothing that proves a copy current. So `failover_hosts` needs `allow_stale_reads` there.
At first a planner always returned to `host`. That reopened [REL40](bugs/REL40-failback-to-a-stale-host.md), and was undone.

## Cost

A backend without `failover_hosts` has no wrapper and sends nothing more. With them, each transaction has one more statement in its first round trip, and each query awaits one shared reading of each other responding host.
Mean latency in ms of key look-ups with `pgbench`, through one of three planners, in alternating runs of 3 s on a busy machine:

| Clients | Without `failover_hosts` | With one standby |
|---|---|---|
| 1 | 2.3, 3.7, 4.5 | 4.2, 5.1, 3.4 |
| 16 | 5.4, 5.3, 5.5 | 6.0, 5.4, 5.2 |

The noise exceeds the difference. A standby that was stopped with SIGSTOP stalled all queries for 3 s, once, and failed none. A shorter timeout would overlook a second primary that is merely slow.

The larger cost is availability. Nothing is read between the primary's failure and a promotion, and a former primary that restarts as a primary stops the backend until an operator acts.

## Limit

A second primary that no planner has reached leaves no trace that a planner can read. That needs fencing.
