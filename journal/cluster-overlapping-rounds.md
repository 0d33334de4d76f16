# Overlapping rounds of observations

## Problem

A query waits for two majority rounds: one that confirms its rights, and its commit. On separate machines, 2.7 ms apart, both together took 7 ms at 100 queries/s, but 11 at 1,200.

A request that arrived during a round waited for its end. A second round could start only when a request arrived over 3 ms into the first, and only if it was the first request to arrive.

## Design

A timer starts the next round once the pacer's interval has passed, and at least 1 ms, whether or not earlier rounds have ended. At most eight overlap.
If none is running, and the interval has passed or the client is sequential, a request starts a round at once.

## Measurement

Three planners at 128 million rows switched between both rules every 3 s, in one process. The old rule was imitated by one further condition in the new code.
The figures are the sum of both rounds in ms, for the queries on PostgreSQL's copies in 24 s.

| Queries/s | Old: mean, p50, p95 | New |
|---|---|---|
| 1,000 | 11.9, 10.6, 21.2 | 8.8, 7.8, 15.0 |
| 2,000 | 14.6, 10.6, 35.1 | 12.8, 9.8, 27.8 |

With 12 planners at 1,200 queries/s, the first round then took 3.5 ms and the commit 4.1, where a round trip and a sync take 2.8. The CPU of the further rounds was not measured apart.

## What is left

From 3,000 queries/s, rounds are 4 ms + 0.2 ms per member apart. With 12 planners at 12,000 queries/s, each of a query's rounds took 10.5 ms, of which that interval explains about 3.
The network and disk threads had 15% of a planner's CPU there. Halving the interval would save about 3 ms of 45, and could double that share, so it was not tried.
