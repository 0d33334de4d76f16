# One state of MongoDB

On a replica set or a sharded cluster, all commands of a query read at one cluster time, which is that
of the primary's latest write, from a `ping` that started after the query. At first the server chose the time. It
takes the majority commit point, which omits a write that was acknowledged with `w: 1`, without bound while a
secondary is down. A transaction would read the latest state without waiting for the majority, but it ends after 60 s and runs one command at a time.

A standalone server has no snapshots. The connector compared `latencyStats.writes.ops` before and
after a query, but MongoDB counts a command when it ends. A query that ran entirely within one
`updateMany` saw equal counters while documents changed under it.

| Option | Verdict |
|---|---|
| Refuse standalone servers | Would break working deployments |
| `$currentOp` or `serverStatus` | Need privileges beyond the role `read` |
| Read twice and compare | Doubles the work, and equal readings alone prove nothing |
| **Also compare WiredTiger's insert, modify, update and remove calls** | Chosen: part of the same `$collStats` |

These counters only grow, per collection. A document's write raises one of them before it commits, and
its command raises the other counter after. Equal readings thus exclude every write that started or
ended during the query.

One case remained in theory: a server thread writes a document before the first reading, is descheduled
for more than a round trip before it commits, and its command then neither writes again nor ends until
after the last reading. That one commit could fall between two reads of the document. No reading that
the role `read` allows shows it, but that role may run `dbHash`, whose shared lock on the database waits for every
open write. The connector runs it over no collection after the first reading. We did not provoke the race.
