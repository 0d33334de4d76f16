# What a query waits for

## Problem

A planner needed 3.0 ms of CPU per query of the peak mix at saturation, against a target of 1 ms. Earlier
profiles were flat, and another I/O path was thought to be the remedy. **It is not, and the target is still missed.**

## Method

8-core VMs with the five engines at scale 0.1 and writers. The two planners of one cluster ran different builds
under the same load: a closed loop of 80 connections, or 280 queries/s for both together. "Query CPU" is per
query, from `schedstat`, without the compiler, replication, training and background search.
One run does not resolve a difference of under a tenth.

## Counts

At 140 queries/s per planner, a query started 1.6 threads and parked 9.6 times, counted by instrumenting
`VirtualThread`, and caused 26 context switches. A lone planner at 400 queries/s allocated 0.5 MB per query,
a sixth of it for lake pages, and made about 45 system calls, half of them `futex`.

| Parks per query | For |
|---|---|
| 1.0 | The client's next message |
| 1.1 | The observation's commit |
| 2.7 | Statements and S3 requests |
| 3.3 | Proofs: bookmarks, repeats, part tokens, MongoDB's cluster time and index checks, listings, validations of copies |
| 0.5 | Other threads of the query |
| 1.0 | Timers, yields and the rest |

A query with two statements needs four parks. Nearly all others are proofs, which no I/O path removes, and
they are sequential: a MongoDB look-up waits for the cluster time, its rows, two index checks and the commit.
The median query took 9.7 ms, with medians of 7.2 ms for execution and 1.8 ms for the commit.

At saturation, waking, parking, polling and continuations had 12% of the profile, and socket reads and writes 8%.
That bounds what an event loop can gain. Interpreted and C1 code had 3% of the carriers' time.

## Changes

Query CPU in ms, before and after. Each pair is one run.

| Change | At saturation | At 280 queries/s | Kept |
|---|---|---|---|
| Later runs of a class measure their inputs only from 250 ms | 3.52 to 3.14, 1.89 to 1.77, 3.64 to 2.64, 2.29 to 2.03 | | Yes |
| One timer for Bolt reads, validations and listings; PostgreSQL connections chosen by their timeout | 3.72 to 3.63, 2.33 to 2.60 | 4.47 to 4.54, 3.51 to 3.50; 2 to 3 fewer switches | Yes |
| A vector's size is computed once | 1% of the profile; not timed | | Yes |
| A platform thread per connection | 3.88 to 4.42 | 4.73 to 4.27 | No |
| A scheduler of our own | 2.72 to 2.80 | 3.52 to 3.25 | No |
| Two carriers instead of eight | 2.29 to 2.16, at a 12% lower rate | 3.73 to 3.33 | No |
| C2 after 400 calls | 2.01 to 1.79, with half again as much compilation | 3.87 to 3.97 | No |
| No compact object headers | 2.20 to 2.33, 2.01 to 2.06 | | No |

**Measuring inputs** was the one large item, and showed only in inclusive profiles under load. Load raised the
predicted time of look-ups above 50 ms. Each execution then searched a plan for a count of each table, found that
none fitted its share, and started a thread that polled the run: a tenth of all CPU.

**The timer.** A virtual thread's timed wait wakes the JDK's delay scheduler when it begins and when it is
cancelled. I expected 3% from avoiding that, which these runs cannot resolve. S3 reads, ClickHouse's token reads
and MongoDB's checks still use timed waits.

**The scheduler** woke the carrier that had been idle for the shortest time, and kept a thread that a carrier
had unparked on that carrier. It saved 6 of 28 switches and 0.2 ms of p50, and needs a private constructor of the JDK.

**Background searches** take another 8 to 10% in a planner's second minute. The commit "Repeat a class's search
only when its runs repay it" required a second of run time between two searches. Their CPU per query went from
0.33 to 0.39, 0.13 to 0.09, 0.23 to 0.17 and 0.33 to 0.26 ms at saturation, and from 0.54 to 0.24 and 0.44 to 0.16
at 280 queries/s. But with one simulation seed of twelve, experiments
then stayed just above 2% of the backends' time, so it was reverted.

## PostgreSQL's CPU

Of 0.8 to 0.9 ms per query, the planners' connections used 0.4; the rest is the benchmark's writers and the server's
own processes. In the statement log, definition checks had about 15% of the time of Shunter's statements, `BEGIN`
and `COMMIT` 4 to 5%, and setting timeouts 2 to 3%. Removing them all would save 0.1 ms of a query's 10.
