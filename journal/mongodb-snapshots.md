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

## Writers with `w: 1`

A snapshot at the latest write waits for the majority commit point, which on a replica set of one member waits for the journal's flush every 100 ms.
Medians of 40 reads, each right after such an insert, on 8.3.7:

| Before the snapshot read | ms | Verdict |
|---|---|---|
| Nothing | 89 | |
| An `aggregate` with `j: true` | 90 | The server ignores the write concern of a read |
| An empty transaction, committed with `j: true` | 6.1 | It writes a no-op to the oplog each time |
| **An empty transaction, aborted with `j: true`** | 5.2 | Chosen. It writes nothing, and the role `read` may do it |
| Reading inside a transaction with read concern `local` | not built | One command at a time, locks, 60 s at most, data that can be rolled back, and no help for a change stream |

The plan was the last option, with a fallback for long and split reads. The flush instead leaves every read a snapshot read, and it also
releases the change stream's events. It works on 7.0, 8.0 and 8.3. On 6.0 the abort flushes nothing, with `w: 1` or `majority` (90 ms).
Flushes never overlap, so a planner adds at most the syncs of one writer with `j: true`.

## A former primary

A partitioned primary answers `hello` until it steps down, so its time can precede a write that its successor has acknowledged. With the members' links cut by proxies, a barrier returned that time.

| Option | Verdict |
|---|---|
| A linearizable read, or a commit with `w: majority`, in each barrier | Exact, but a write and a round of replication for every barrier. Each no-op also makes the change stream poll |
| The terms of a majority | `hello` shows neither hidden members nor votes, and `replSetGetConfig` needs another role |
| **`hello` to every other electable member, beside that to the primary** | Chosen. A successor is one of them, and its last write has a higher term. No sequential round trip, and no command at all in a set without such a member |

A member that is down, unreachable or slower than 100 ms proves nothing. An empty transaction is then committed with `w: majority`, which needs no privilege.
A router gives no access to its shards' members, so a sharded cluster is not covered.

## Rules at commit 4f668420

On a replica set or a sharded cluster, every command is a snapshot read, and all commands of a query
read at one cluster time. That is the time of the primary's latest write when the query began, so it sees
every acknowledged write, also on a secondary. It waits until a majority has committed that write: up to 100 ms after a write with `w: 1`. MongoDB keeps snapshots
for 300 s by default (`minSnapshotHistoryWindowInSeconds`), and a query that reads for longer fails
with 40001 after its retries. Before version 8.0, MongoDB refuses snapshot reads of a capped
collection, so queries on one fail.

A standalone server has no snapshots, and even one command can see a concurrent write in part.
Shunter compares the write counters of the collections, and of those that a view reads, before and
after each query, which needs the privileges `collStats` and `dbHash` of the role `read`. The latter locks the database until running writes yield. On a change it runs the query again, and
finally raises 40001. If writes never pause, make the server a replica set of one member.
`allow_torn_reads: true` skips the check instead, which saves three commands per query and gives up
consistent answers.

Every command carries the query's deadline as `maxTimeMS`. Cancellation closes the socket and sends
`killSessions`. A server that refuses a command as overloaded raises 53000.
