# States between planners, and standbys

## Problem

A replica compares its publisher's states with those of its own sessions, and a standby continues from them. But positions numbered their histories per process,
parts and partition filters were objects of one connector, and a PostgreSQL session could name its state only through its own replication slot, of which 48 planners cannot each have one.
Without adoption, a failover reloads every table: 134 s for Neo4j's and 362 s for MongoDB's at scale 8, before ranges were loaded in parallel.

## Portable states

| Value | Between planners |
|---|---|
| A table, a version's token, a lake file's log entry | 128 bits of a SHA-256 over the record's structure |
| A position | Its history's id (the slot's name, MongoDB's process and election, the plugin's epoch) and its offset |
| Parts | A delta has the added and the removed ones, and their chunks' labels |
| The lake's partitions | The filter's conditions on partition columns, with their constants evaluated. Equal filters of all planners share a scope |

| Option | Outcome |
|---|---|
| Ids and ranks that the publisher assigns, as in `37bdf6f0` | Rejected: a replica cannot compare its session's state without a message |
| Dictionaries per stream | Rejected: a delta would be encoded once per replica. Sending only changed parts saves more |
| Number a decoded history when it is first seen | Rejected: a late message could make an old history the newest, and a publisher answers with a copy that is later than its barrier. A decoded history now precedes all that the process has read itself |
| Identify a PostgreSQL history by the postmaster's start | Rejected: a crash keeps it, and transaction ids recur. A replica's session looks for the *publisher's* slot instead |
| Send all planners' slots with each position | Written first. A quiet database's position never advances, so it never named a later standby. The standby now records the slots that it has seen beside its own |

## Adoption

A standby reads a barrier of the feed's tables twice a second. On promotion it treats each of its replica's versions as a finished load: it reads the changes from that state to a new barrier, and drops the table at any gap.
Parts and versions need no feed, and the next round proves them. Replicas connect after the adoption or after 700 ms, and keep their versions meanwhile.

**Publishing the adopted state first, and catching up in the next round, would be wrong.** A replica's history would then hold positions of two slots, whose order says nothing about time, so an earlier session could pass for a later one.

`SharingModelTest` gives each planner a feed that starts with its first barrier, and must find a wrong answer if that hides its late start.
With the changes since the adopted state skipped in the source, its first seed found one for both kinds of feed. `SharedPublisherTest` kills, pauses and isolates publishers of the real engines, and requires each of their tables to be adopted.

A role moves to an added planner only if no table needs a followed feed, since the publisher does not know whether its standby has one.
At first a publisher resigned as soon as a planner returned. That one had not settled, so the role passed between the others once a second. It now waits for its successor.

Three planners at scale 0.3 shared four cores with the engines, at a load average of 110. Two served 60 look-ups a second each while the third, the publisher, was killed; one run each.
No look-up missed. The slowest took 100 ms for PostgreSQL, beside 20 commits a second, and 129 ms for MongoDB, without a writer. Before the kill it was about 20 ms.

## Bulk changes

At scale 8, deleting 50,000 rows dropped three tables of millions. A transaction could have 8 MB, a log 32 MB, and all changes were decoded at once.

| Change | Reason |
|---|---|
| A log may exceed 32 MB by the size of the copies, up to 1/32 of the heap, for two minutes | More changes than that cost about as much as the load |
| MongoDB's events are copied without their resume tokens | Each retained its response, and was charged 512 bytes for it |
| Changes are applied 16,384 at a time, and too many row images become one that matches everything | The decoded rows exceeded the background's memory |
| Only the last version of a row needs all its values | A look-up cannot complete a version that a later update has replaced, so two quick updates of one document dropped its segment |

At scale 1 with a 2 GB heap, copies stayed through transactions of 100,000 updated and 125,001 deleted rows, and through 73,296 deleted and 88,874 updated documents. After the last, one query took 6.3 s on the loaded machine.

Not done: a transaction that PostgreSQL streams before its commit, and Neo4j's limit of 100,000 changes.
