# COPY660: the dispatch mix is slower than in 95c7bc85, and its warm-up has refusals

**State.** Open. Several causes are fixed, and ClickHouse's added CPU is [traced](#statements-by-kind). On 32 cores the p99 is [still four times](../cost-of-the-fixes.md#later-commits) that of 95c7bc85.

**Found by** alternating runs of `bench peak --engines real --scale 1 --mix dispatch --seed 61 --warm-up 45 --duration 20 --profile 0` on 32 free cores.

| Three runs each | p50 ms | p99 ms | Rows per query | MongoDB CPU ms | ClickHouse CPU ms | PostgreSQL CPU ms |
|---|---|---|---|---|---|---|
| 95c7bc85 | 95, 30, 31 | 2,435, 597, 784 | 1,084, 172, 201 | 6.9, 2.6, 3.1 | 3.2, 3.9, 3.7 | 2.0, 1.2, 1.5 |
| af6c27dc | 106, 162, 122 | 4,721, 5,108, 2,518 | 1,860, 1,665, 757 | 5.6, 6.6, 5.7 | 5.2, 5.1, 4.4 | 2.2, 2.3, 1.8 |

In two runs of af6c27dc, 49 and 62 queries of the warm-up got 53000 from `TemplateAdmission`. That breaks LOAD12.

## Counters

One run each, with one planner and 80 queries/s on 12 cores that a full test run shared. Both overloaded in their warm-up, and the host's load average differed (82 and 130).
Each cell is 95c7bc85, then d7ad51cc, from the start of the load.

| Backend | Reads of copies | Misses | Repeats | Barriers |
|---|---|---|---|---|
| PostgreSQL | 2,627; 2,519 | 1,644; 1,951 | 184; 181 | 1,093; 1,254 |
| ClickHouse | 385; 524 | 1,923; 1,759 | 109; 193 | 191; 171 |
| MongoDB | 126; 127 | 830; 844 | 30; 62 | 125; 130 |
| Neo4j | 2,800; 2,563 | 389; 483 | 149; 242 | 756; 1,003 |
| Lake | 658; 756 | 626; 628 | 44; 59 | 356; 512 |

Copies served about as often, with more repeats and barriers. These runs did not reproduce the rise in rows: 2,239 per query before, and 1,034 after.

A second pair, at 200 queries/s, compares 95c7bc85 with the two fixes below. Both again overloaded in their warm-up, and no query failed. The load averages were 64 and 53.

| Backend | Reads of copies | Misses | Repeats | Barriers |
|---|---|---|---|---|
| PostgreSQL | 5,985; 5,903 | 3,616; 3,873 | 235; 241 | 2,253; 2,796 |
| ClickHouse | 1,803; 2,515 | 4,334; 3,546 | 359; 340 | 267; 438 |
| MongoDB | 323; 574 | 1,774; 1,698 | 69; 101 | 288; 408 |
| Neo4j | 5,732; 6,223 | 210; 994 | 170; 211 | 1,172; 1,955 |
| Lake | 2,052; 1,566 | 836; 1,274 | 37; 24 | 564; 794 |

p50 was 193 and 113 ms, p99 2,511 and 1,359 ms, the rows per query 3,742 and 4,777, and the CPU per query 38 and 54 ms. Only the second run ended with all shipments in its copy.
Neo4j's further misses are unexplained. The shared cores make these runs too noisy to show a gain, or that the regression has ended.

## Causes

- **Fixed:** needless repeats after net changes ([COPY661](COPY661-repeat-after-net-changes.md)), and after a garbage collection ([COPY662](COPY662-repeat-after-a-collection.md)).
- **Fixed:** since [COPY10](COPY10-hash-of-pieces.md), a mutated ClickHouse part was loaded whole; see below.
- **Kept:** a barrier of over 50 ms is repeated for each set of tables (COPY301), also if load is the reason. A limit that follows recent durations was not built:
  a table that is locked repeatedly would raise it, and delay the other tables again.
- **Kept:** a query's wait for a feed now includes the decoding and application of the changes (COPY306).
- **Kept, and not isolated:** S3 takes 0.6 ms more per query, probably for the checks of rights.
- **Fixed:** [needless digests](#statements-by-kind), for small ranges and in retries.
- **Open:** on 32 cores ClickHouse takes 5.0 to 6.1 ms per query instead of 3.7 to 3.8. On 6 cores, the difference is the digests, and the statements that queries send while they run.
- **Open:** MongoDB takes 4.2 to 5.8 ms instead of 1.9 to 3.7. A likely cause ([COPY1230](COPY1230-load-is-discarded-despite-progress.md)): a load of all 2 million `carrier_events` is estimated at 3 s, so it is cancelled after 15 s, and the one that ended in the runs below took 14.2 s.
  Three of the six runs of later builds started that load, and two discarded it; none of the three of 95c7bc85 started it. It was not traced on 32 cores.
- **The refusals** are those of [HIST31](HIST31-refusals-in-a-cold-cluster.md).

## Pieces by SHA-256

The writers mutate 1.5 million shipments every 5 s. While that part was loaded again, queries sent statements. Some best-known plans scan all shipments, so each of those transferred 1.5 million rows.
That, and not the loads, is the rise in rows per query: the counter omits loads.

One planner, all engines and the driver on 4 cores of a busy host, at scale 1 and 60 queries/s. Statements and reads are ClickHouse's, over 45 s of warm-up and 30 s of measurement. Each cell lists all runs.

| Build | Statements | Reads of copies | Rows per query | p50, ms |
|---|---|---|---|---|
| `c60665fa` | 2,209; 1,895 | 1,211; 1,353 | 15,654; 9,410 | 230; 311 |
| With pieces, and the other fixes of that moment | 383; 281; 655; 823 | 3,007; 3,102; 2,874; 2,773 | 794; 421; 165; 2,690 | 32; 29; 54; 21 |
| `95c7bc85` | 310; 301; 234; 271 | 3,141; 2,974; 3,424; 3,373 | 583; 182; 377; 487 | 20; 20; 16; 16 |

A fifth run with pieces overloaded in its warm-up and had a p50 of 100 ms.
A later comparison of `a0b53600` with and without pieces, at 50 queries/s, shows nothing: all three runs collapsed from their start. The engines had just restarted, and the runs overlapped with a build or with each other.

**Fix.** A mutated part is divided into pieces of 32,768 offsets again. `PieceDigest` encodes each row without ambiguity, and ClickHouse computes one SHA-256 over the rows of each piece in their order. Only pieces with another digest are loaded.
A piece with a string of over 64 bytes is loaded after every change of its part, which bounds ClickHouse's memory. So is a part with a structured column, or whose digest fails.

| Rejected | Reason |
|---|---|
| The extent from `system.mutations` | `KILL MUTATION` and the cleanup remove entries of mutations that were applied |
| SHA-256 for each row | About 45 µs per call |
| A sum of rows' hashes | A writer can choose rows whose sums collide |
| An array and a digest for each column | 1,435 ms against 265 for `cityHash64` |

**Cost.** For each mutation and planner, ClickHouse takes 0.6 to 1.4 s of CPU on a busy host for these tables, which is 2 to 3 times that of `cityHash64`. A statement holds about 64 MB of encoded rows, and copies of them.

## Statements by kind

One planner, all engines and the driver on 6 cores of a busy host, at scale 1. The figures are from ClickHouse's `query_log`, for the last 30 s of 83.
Each cell has the CPU seconds, with the median and range of three alternating runs at 60 queries/s, and then the median count.

| Kind | `95c7bc85` | `e9865b4a` | With the changes below |
|---|---|---|---|
| Barriers and other checks | 7.1 (7.1 to 8.4); 2,236 | 7.4 (7.2 to 7.5); 2,078 | 7.8 (7.6 to 8.0); 2,025 |
| Digests | 1.0 (1.0 to 1.3); 5 | 3.4 (3.1 to 4.1); 20 | 4.8 (4.4 to 4.8); 16 |
| Loads | 0.7 (0.6 to 0.8); 41 | 0.7 (0.6 to 0.9); 40 | 0.8 (0.8 to 1.0); 51 |
| Queries' statements | 2.6 (2.4 to 2.7); 189 | 3.9 (3.5 to 4.6); 247 | 4.3 (3.4 to 5.1); 234 |

So the checks of definitions, shards and dictionaries add nothing measurable to this mix. At 110 queries/s, one run each of the first two builds had 1.2 and 4.6 s for digests, and 7.4 and 15.7 s for 336 and 804 statements.
A copy serves no query until its digests arrive, and the statements in its place slow the digests down. At 130 queries/s, `e9865b4a` never completed its copy of `shipments`, and hashed one version of its part up to four times.

| Cause | Change |
|---|---|
| Each load of a range hashed the whole part, and so did each refresh: 5 million rows for the 50,000 that were held | A part is divided only for a whole table, or if the held rows cost more to load than the part does to hash |
| A retry after the merge of a small part hashed the large one again | Divisions last across attempts |
| A whole table was discarded if its timeout passed while it caught up with a mutation | It is committed in the state that it has read, and a refresh catches up |
| A digest ran on one thread | It has the profile's threads. Four took 142 ms instead of about 420 on idle cores |

**Cost.** These runs show no gain. With 32 threads on 6 busy cores, a digest of `shipments` took about half as much CPU again, and no less time. One run with the changes at 110 queries/s collapsed in its warm-up.
On 32 cores, ClickHouse took 5.5 ms per query after 6.5 for `a0b53600`, but in another series of runs. No proof has changed.

| Rejected | Reason |
|---|---|
| Undoing the pieces | Loading the part took 1.1 to 1.8 s, and up to 5.5 s under load |
| Dividing only for whole tables | Ranges grew to 1.3 million rows, and were loaded after each mutation |
| A digest of each column's `groupArrayState` | 300 ms instead of 435, but stable only on one thread |
| `groupConcat` | 1,155 ms |

**Recreate ClickHouse's tables before each run.** The writers restore their rows by inserting them again. A second run on the same sandbox then mutates only a small part, and computes no digest. The runs on 4 cores above shared a sandbox, so they may be affected.

**The threads were undone,** since they had no test and no shown gain, and took more CPU on busy cores. A digest runs on one thread again, so on idle cores it takes about 420 ms instead of 142.

**Tests.** `ClickHousePieceTest` and `PartDivisionTest`. None for the rate, which needs 32 free cores. Two of the causes above are expected failures:
the repeated barriers in `BarrierTimesTest`, and the discarded load in `BusyBackendTest`. Their shares of the p99 were not measured.
