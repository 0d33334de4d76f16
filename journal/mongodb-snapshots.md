# One state of MongoDB

On a replica set or a sharded cluster, all commands of a query read at one cluster time, which the
server chose while the query ran. That needs no further proof.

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

One case remains in theory: a server thread writes a document before the first reading, is descheduled
for more than a round trip before it commits, and its command then neither writes again nor ends until
after the last reading. That one commit could fall between two reads of the document. No reading that
the role `read` allows shows it. We did not try to provoke it; a replica set of one member excludes it.
