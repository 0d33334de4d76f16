# The change feeds of MongoDB and PostgreSQL

## Problem

A copy may serve a query only if it has exactly the changes up to the query's barrier. Both engines have a stream of changes,
but neither stream says when it is complete for a given snapshot, and both omit some changes.

## MongoDB

The barrier is `hello`, whose time covers every acknowledged write. The stream is complete up to the time in the resume token of a batch that was not cut.

| Question | Options | Choice |
|---|---|---|
| Was a batch cut inside a transaction, all of whose events have one time? | A second, empty `getMore` after each write; or events of bounded size | A projection omits parts over 32 kB, so only the count cuts a batch |
| When to poll? | A blocking `getMore` does not report progress over other collections | One poll per new time of the clock |
| Definitions and grants | Up to three commands per new time and searched field; or the stream | DDL is an event. A revoked role is a write without one, so a time counts only once a poll that *began* after it has succeeded |
| The key of a row | `_id` can have any type, and is often no column | Two hidden integers: exact for an ObjectId or an integer, otherwise a hash |
| An update moves a document into a copied range, and carries only the changed fields | Drop the segment; `updateLookup`, whose document is of an unknown time; or a snapshot read by `_id` | At first the segment was dropped, and the range of recent events never stayed loaded. Now a snapshot read, only when a segment would be lost |
| After an error | Resume, or start again | Start again. A restored replica set can repeat times, and copies can be recomputed |

The stream starts at a time whose events are not needed, since the opening token excludes its own time. At first the client skipped those events.
After a transaction that overflowed the log, it then read the same transaction again on each start. The server now filters them.

## PostgreSQL

The barrier is a snapshot. Commit records are not in the order of visibility, so the log is indexed by transaction id, and the changes between two
snapshots are those of the ids that finished between them. Snapshots of one server are nested, so the count of finished ids orders them.

| Trap | Rule |
|---|---|
| Ids recur after a crash | A barrier must find the stream's temporary slot, whose name never recurs |
| A table leaves the publication, is written, and returns; a rewrite sends no rows | A barrier hashes the `xmin` of the catalog rows that the table's proof has read |
| A transaction wrote before its table was published, or committed before the slot and becomes visible later | Any id below the next id at the time of the proof resets the table when it finishes |
| An open transaction makes a logical slot retain WAL, however fast its client confirms | The planner checks `restart_lsn` each second, and confirms only after a check |
| With `synchronous_standby_names = '*'`, a confirmation acknowledges commits | No feed |
| 48 planners would take the 10 default slots from a standby | They take half of the free ones |
| A large transaction spills to disk once per slot | It is streamed, and only its tables are recorded |

The version of a prepared statement, which [statements use](postgresql-definitions.md), would be cheaper than the hash. But a barrier takes no locks,
so its snapshot can see a DDL command whose invalidation has not arrived. By `pgbench` on a busy machine, the barrier's query took 0.17 ms
for one table and 0.22 for three, and a look-up by key 0.05.

An asynchronous commit is visible before it is flushed, and only flushed WAL is streamed. We found no way to flush it without writing:
a commit that has only an id is asynchronous too. An empty logical message does, but other consumers would receive it, so it is sent only if there are none.
It was on by default at first. Shunter promises only to read, so the database's owner now has to allow it with a setting. The hit rate without it is not measured.
