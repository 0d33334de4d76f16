# Ending exploration by its losses

**Problem.** Experiments kept their whole share of 5% of the queries, and 7 to 10% of the work, for as long as a run lasted.
On real engines with writers at 300 queries/s, a noisy VM had 13 to 71 drifts in every 20 s after the cold start, and one class had 22.

## False drift

The logged runs of three benchmarks were replayed through simplified detectors. Drifts after the first 40 s, none of them real:

| Detector | Noisy VM | Saturated VM with faults | 32 cores with faults |
|---|---|---|---|
| Before: the baseline jumps up and down with the cost | 506 | 408 | 136 |
| It jumps only up, and falls slowly | 102 | 62 | 77 |
| That, on latency instead of cost | 114 | 68 | 86 |
| That, on each round's lower quartile | 100 | 66 | 54 |
| That, without the sites' load factors | 134 | 57 | 132 |
| That, less the median class's slowdown (chosen) | 59 | 63 | 28 |

The median excuses at most 3 times, since a slow operator can affect most classes of a small deployment.
No detector was free of false drift, so drift also became cheap. It used to discard every comparison; now one pair confirms a stale one.

## The number of experiments

With few drifts left, experiments still took their whole share after 300 s. In two runs of about 1,800 experiments each,
20 and 21 classes ended on a plan that an experiment had found. In 35 of these 41, it was among the first five plans and eleven experiments.

The required saving depended on the number of compared plans, which drift reset, and each test had a threshold of its own.
It now depends on one count per class, of experiments that found no clearly cheaper plan. 500 runs pay off one, and so does
each comparison that expires after a cold start. It is also multiplied by the challenger's expected cost: a first run of 200 ms
costs as much as 70 look-ups.

Two further findings:

- The benchmark's writers grow the tables 1.5 times in four minutes at scale 0.1. That drift is real, and restarts every class on them.
- A plan that won most of 20 pairs by about a quarter was never promoted, and so was tested without end. The two runs of a pair slow each other,
  so it never beat the incumbent's mean. That comparison now has a margin of 1.25.

## The simulation

`RaceSimulationTest` now sends each statement through a real `SiteQueue`. In a burst, hedges then took up to 8.6% of the busy
time (limit 5%), in 3 of 16 seeds. With a delay that doubles per two lost hedges instead of four, one seed remains.

A daily query whose challenger had taken 34 s against 670 s tried another plan on the next day, since the incumbent's cut-off
limited the ratio to 3. An incumbent that is cut off now counts with at least its mean.

With 16 seeds, 4 to 7 of the 96 cases failed in every version, and which ones changes with any edit. Several misses of the regret
and of the daily query involve a plan with a key range, which only the oracle's random placements contain. One case spent
7% on late candidates, 18 pairs of them for a gain of 9%. After five pairs, a test now always continues only for a gain of 1.25 times.
