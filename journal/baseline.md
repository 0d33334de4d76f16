# The baseline, and the first measurements against it

The baseline is commit 656da06: the first version that ran the whole peak mix with right
answers. The workload, the command line and the last output line of `bench peak` are fixed from it on.

## Stand-ins

Idle machine, 32 AMD EPYC cores, scale 1, 3 planners, 640 connections; the two commits alternated.

    bin/shunter bench peak --warm-up 45 --duration 20 --profile 0 --find-max-rate --step-duration 7

No run had an error at 1,200 queries/s, or a wrong answer among 79,000 to 85,000. The host withheld
CPU in the first run of each commit (152 and 40 s, against 1 to 6 s in the others).

| Three runs | 656da06 | 2767f1b |
|---|---|---|
| Mean, ms | 26.2, 21.3, 22.1 | 20.3, 18.8, 18.6 |
| p50 | 23.1, 19.1, 19.9 | 16.5, 14.7, 15.2 |
| p99 | 79, 61, 62 | 98, 103, 82 |
| p99.9 | 109, 94, 99 | 182, 220, 159 |
| Planner CPU per query, ms | 5.1, 4.3, 4.7 | 3.9, 3.9, 3.9 |
| All CPU per query, ms | 12.8, 10.8, 11.5 | 13.7, 12.3, 12.5 |
| Highest rate with p99 <= 1 s | 1,950, 2,850, 2,850 | 2,400, 2,250, 2,250 |

From an empty model, the baseline's mean in 5 s windows fell from 77 ms to 21 ms while the rate rose
tenfold. JIT compilation is part of that fall; the comparison of policies separates the two.

The later commit has a lower median and two regressions:

- **A stall of about 200 ms every 30 s**, in all classes. Windows without it have a p99 of 50 to
  60 ms, and windows with it 140 to 240 ms. The guess was the preallocation of observation log
  segments, which was then paced. The effect of that change was not measured.
- **A lower highest rate.** From 2,400 queries/s it returned errors (989 and 2,923 of 16,786), where
  the baseline queued and stayed at a p99 of 445 ms. Load shedding had been added in between, and its
  onset was later moved from 100 ms to 500 ms of waiting. The stand-in rate was not measured again.

The baseline has no Neo4j connector, so there is no comparison with it on real engines.

## Real engines

Three runs of 37dafc7, with 60 s of warm-up and 30 s of measurement, gave a p50 of 8.3 ms (8.1 to
9.1), a p99 of 61 (58 to 84), a p99.9 of 820 (763 to 836), a maximum of 1,172 (1,161 to 1,180) and
12.9 ms of CPU per query (12.0 to 13.9). What they showed:

- p99.9 is one template. `monthly_delays_by_mode` takes 712 to 779 ms at the median, and no other
  template more than 81 ms. It scans a month of events in MongoDB.
- Wrong guess: that ClickHouse would use the most CPU among the backends, as it did for hand-written
  statements (5 of 8 ms). It uses 1.6 ms, and MongoDB 3.9 of the backends' 8.8 ms.
- The rate search reported 7 queries/s for Trino, which would have made a ratio above 400. It was an
  artefact. Trino failed at 8 queries/s and above with a p99 of 1.1 to 1.9 s, hardly dependent on the
  rate, and the two steps that passed had only 46 and 78 queries. A step now has at least 500.

## Real engines: 37dafc7 against 0f722e7

Another idle machine with 32 AMD EPYC cores; the two commits alternated, each with its own sandbox.
Before each run the planners' data directories were deleted and all processes restarted, so every
run began with an empty model.

    bin/shunter sandbox up --dir DIR --engines real --scale 1 --planners 3
    bin/shunter bench peak --dir DIR --rate 1200 --warm-up 45 --duration 25 --profile 0

No run had an error among its 29,850 measured queries, or a wrong answer among 71,696 checked.

| Three runs, in order | 37dafc7 | 0f722e7 | Ratio of medians |
|---|---|---|---|
| Mean, ms | 14.2, 14.1, 15.1 | 13.0, 13.3, 12.1 | 0.92 |
| p50 | 8.74, 8.44, 8.99 | 8.10, 8.65, 7.92 | 0.93 |
| p99 | 58.8, 63.6, 72.7 | 62.7, 53.1, 49.0 | 0.83 |
| p99.9 | 1,003, 998, 1,016 | 908, 930, 791 | 0.91 |
| Maximum | 1,377, 1,482, 1,520 | 1,234, 1,314, 1,290 | 0.87 |
| All CPU per query, ms | 14.5, 13.7, 15.1 | 11.9, 12.9, 11.8 | 0.82 |
| Planner CPU per query, ms | 4.88, 4.73, 4.94 | 3.74, 3.94, 3.74 | 0.77 |
| SeaweedFS CPU per query, ms | 1.37, 1.26, 1.39 | 0.88, 0.93, 0.84 | 0.64 |
| Rows from backends per query | 1,264, 1,357, 1,164 | 1,395, 1,255, 1,294 | 1.02 |
| CPU withheld by the host, s | 24, 2, 4 | 1, 8, 1 | |

- The CPU gain is clear: the ranges do not overlap. The runs do not attribute it to single changes.
- The gains in p50 and p99 are less certain, since the ranges overlap. The newer commit had the worse
  p99 in the first pair of runs, and the worse p50 in the second.
- The newer p99.9 of 908 ms is above the 820 ms of the previous section, but 37dafc7 gave 1,003 ms
  here, and also used more CPU than before. The machine, the warm-up and the measured interval
  differ, so only figures within this table are comparable.
- `monthly_delays_by_mode` still sets p99.9. Its median was 892 to 904 ms before, and 723 to 871 after.
- The highest rate, the single PostgreSQL and Trino were not measured again.

## Stand-ins again: 656da06 against 4fb76e5

One 8-core VM on a busy host, scale 1, 3 planners, the two commits alternated, each run with a new sandbox.

    SHUNTER_JAVA_OPTIONS=-XX:TieredStopAtLevel=4 bin/shunter bench peak --rate 200 --warm-up 45 \
      --duration 20 --profile 0 --find-max-rate --step-duration 7

No run had an error at 200 queries/s, or a wrong answer among 13,000 to 16,000.

| Three runs, in order | 656da06 | 4fb76e5 |
|---|---|---|
| p50, ms | 24.7, 28.1, 42.7 | 10.2, 14.8, 20.8 |
| p99, ms | 268, 133, 188 | 65, 106, 479 |
| Planner CPU per query, ms | 18.9, 19.2, 19.8 | 8.2, 9.7, 11.6 |
| All CPU per query, ms | 29.9, 30.4, 32.0 | 18.3, 21.8, 25.0 |
| Highest rate with p99 <= 1 s | 375, 500, 350 | 700, 400, 400 |

A series at 300 queries/s with the earlier bd68511 gave highest rates of 412, 393 and 562 for the baseline,
against 431, 600 and 450, and a p99 of 619, 945 and 605 ms against 358, 54 and 91.

- The median latency and the planners' CPU fall by 40 to 60% in every pair of the table. Much of that CPU is JIT compilation,
  which 45 s at this rate do not finish.
- The highest rate is higher in four of the six pairs, with medians of 400 against 375 and 450 against 412. The
  ranges overlap, so this shows neither a gain nor the earlier loss.
- In the second run, every step after the first overloaded one had refusals, down to 425 queries/s.
- Under overload the planners' heaps grew to their limit of 6 GB, against 3 to 4 GB in the baseline, and the
  longest collector pauses were 230 to 800 ms, against 110 to 190. Two further runs with G1's default
  `GCTimeRatio` had heaps of 2 to 3 GB, pauses of up to 150 to 500 ms, and a highest rate of 375 twice. They never
  reached the step of 800 queries/s, so they do not show whether that option causes the long pauses.
- This machine is limited by CPU from the start, so it does not repeat the 32-core comparison above.
