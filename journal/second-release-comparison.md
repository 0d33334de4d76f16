# The second comparison with 0.1.0, and Trino with writers

## Problem

After the [first comparison](release-comparison.md), shedding, Neo4j's repeats, promotion, ClickHouse's copies and the
commit round all changed. Each change was measured on 8 cores at best. Their sum had to be measured on the 32 cores of the targets.

## Result

**Cold starts improved, and the highest rate did not.** A new cluster had 0 to 3 errors instead of 478 to 1,091. The rate is
0.62 times 0.1.0's static rate, against 0.69 before; the ranges overlap, and the two slower runs waited longer for the host's CPUs.

Every failed 60 s step had errors, while each highest rate had a p99 of 225 ms or less. Their SQLSTATEs were not kept. The likely cause is
[shedding](shedding.md), which takes an exhausted pool for overload: a closed loop of 320 connections now gets more refusals than
answers, and had 0 or 1 before. Whether the search would pass higher rates without it was not tested.

It was a mistake to measure on 32 cores only twice before the end. Gains on the 8-core machines were mostly within their noise.

## Highest rate

32 AMD EPYC cores. `sandbox up --engines real --scale 1 --seed 46`; `bench peak --dir run --seed 46 --warm-up 0 --duration 40 --find-max-rate --step-duration 6 --profile 0`. In run order. CPU is ms per query at the highest rate.

| Commit | Rate for 60 s | p50 | p99 | Errors there | CPU | Planners | MongoDB | ClickHouse | Neo4j | PostgreSQL | S3 | Peak RSS MB | Errors first 40 s | p50/p99/p99.9/max first 40 s | End of last interval with p99 > 1 s | Checked (0 wrong) | Ledger reads (0 wrong) | vCPU wait s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1b18e1a | 3300 | 82.2 | 672 | 72 | 8.79 | 2.26 | 2.88 | 1.53 | 0.68 | 0.96 | 0.48 | 11379 | 0 | 34.8/2493/6418/16338 | 20 | 246030 | | 23 |
| 4f668420 | 2850 | 28.3 | 225 | 10 | 9.62 | 2.75 | 2.78 | 1.55 | 1.20 | 0.85 | 0.49 | 2001 | 0 | 19.9/1670/5340/13809 | 15 | 219411 | 2170 | 6 |
| 1b18e1a | 3888 | 128 | 790 | 80 | 7.76 | 2.03 | 2.52 | 1.36 | 0.58 | 0.87 | 0.41 | 16691 | 0 | 14.8/2231/5468/10154 | 15 | 280916 | | 4 |
| 4f668420 | 1606 | 12.7 | 104 | 0 | 12.3 | 3.77 | 2.93 | 2.32 | 1.27 | 0.99 | 1.06 | 4177 | 0 | 21.0/1708/9096/17525 | 20 | 144294 | 2738 | 49 |
| 1b18e1a | 3333 | 95.0 | 683 | 295 | 8.63 | 2.24 | 2.72 | 1.46 | 0.73 | 1.04 | 0.45 | 12199 | 0 | 19.0/2186/6020/13092 | 20 | 247918 | | 44 |
| 4f668420 | 2083 | 16.6 | 155 | 0 | 11.4 | 3.29 | 2.87 | 2.02 | 1.47 | 0.94 | 0.81 | 3264 | 3 | 424/4051/22566/error | over 40 | 173170 | 2405 | 112 |

New run 2: 6 ledger reads failed (4 HV00N, at least 3 of them `routes` "no response to a health check"; 2 53000).
New run 3: the 3 errors are 40001 on `routes` in monthly_trade_flows. SQLSTATEs of the rate steps' errors were not captured.

Timelines (time:errors/p50/p99), then steps (rate@seconds:errors/p50/p99; F = fail):
```
0.1.0 1  5:0/1637/2750 10:0/1771/3168 15:0/584/2489 20:0/84.1/2944 25:0/17.3/455 30:0/8.65/53.1 35:0/8.77/57.3 40:0/8.59/46.7
  1200@6:0/8.84/45.7 2400@6:0/29.7/286 4800@6:3025/555/inf F 3600@6:0/143/1040 F 3000@6:0/116/999 3300@6:0/62.4/619 3450@6:0/311/1044 F 3300@60:72/82.2/672
new   1  5:0/932/2285 10:0/257/2038 15:0/41.5/1632 20:0/14.9/141 25:0/12.1/65.6 30:0/11.1/53.8 35:0/10.7/49.9 40:0/11.8/55.3
  1200@6:0/11.7/60.0 2400@6:0/40.5/246 4800@6:4220/901/inf F 3600@6:570/146/inf F 3000@6:89/89.6/1872 F 2700@6:0/47.7/329 2850@6:0/31.3/221 2850@60:10/28.3/225
0.1.0 2  5:0/1359/2835 10:0/743/5146 15:0/77.8/1828 20:0/14.8/176 25:0/8.55/55.4 30:0/8.23/48.1 35:0/8.25/42.9 40:0/7.77/42.3
  1200@6:0/8.42/51.6 2400@6:0/13.4/105 4800@6:2835/366/inf F 3600@6:0/52.8/412 4200@6:0/69.3/573 4500@6:0/279/1265 F 4200@60:1111/274/11471 F 3888@60:80/128/790
new   2  5:0/858/2355 10:0/218/1915 15:0/44.0/732 20:0/24.2/2242 25:0/11.1/57.5 30:0/10.9/52.3 35:0/10.8/56.6 40:0/10.5/49.2
  1200@6:0/12.2/70.7 2400@6:0/40.9/304 4800@6:4205/1153/inf F 3600@6:2514/478/inf F 3000@6:1704/693/inf F 2700@6:727/380/inf F 2550@6:0/38.9/363 2550@60:530/167/inf F 2361@60:1276/261/inf F 2024@60:402/81.8/inf F 1606@60:0/12.7/104
0.1.0 3  5:0/1508/2548 10:0/1197/2854 15:0/153/2194 20:0/42.0/2685 25:0/9.54/70.7 30:0/7.96/43.8 35:0/7.44/37.3 40:0/7.58/40.7
  1200@6:0/8.11/45.3 2400@6:0/12.5/98.0 4800@6:2415/456/inf F 3600@6:0/79.3/909 4200@6:0/192/960 4500@6:3033/517/inf F 4200@60:3745/552/inf F 3888@60:3768/614/inf F 3333@60:295/95.0/683
new   3  5:0/1671/2977 10:0/2349/3966 15:0/2316/4652 20:0/1523/3984 25:0/125/3198 30:0/64.4/695 35:3/29.3/8649 40:0/26.4/4752 41:0/28.1/29214
  1200@6:0/15.9/103 2400@6:255/142/inf F 1800@6:0/26.4/217 2100@6:0/23.1/170 2250@6:0/35.5/321 2250@60:294/79.4/1510 F 2083@60:0/16.6/155
```

## The peak mix at 1,200 queries/s

| Commit, seed | p50, ms | p99 | p99.9 | CPU per query, ms |
|---|---|---|---|---|
| 3701fd04, 44 | 10.9, 12.4, 12.0 | 68, 79, 119 | 244, 389, 315 | 13.0, 15.1, 14.0 |
| 4f668420, 47 | 11.5, 10.3, 10.5 | 57, 50, 54 | 569, 459, 463 | 13.6, 12.0, 11.9 |

**p99.9 is worse than the first comparison's 174 ms.** The suspect is 786e3068, which lies between these commits: it limits the parallel ranges of
MongoDB's report, so that look-ups wait less. Seeds and machines differed, and that commit was not measured alone. Nor was `bind` measured again.

## The validation mix

`bench peak --engines real --mix validation --seed 45 --warm-up 45 --duration 20 --profile 0 --saturate 10`, alternating, with writers.
No checked answer was wrong. Nothing was tuned to these runs.

| Commit | Errors in the warm-up | p50, p99, p99.9, ms | CPU per query, ms | Closed loop, answers/s | Its errors | CPU wait for the host, s |
|---|---|---|---|---|---|---|
| 014f85ca | About 650 | 24.5, 194, 404 | 20.4 | 1,802 | 0 | 120 |
| 5c488205 | 0 | 20.6, 100, 186 | 18.2 | 1,708 | 35,534 | 77 |
| 014f85ca | 8 | 13.3, 68, 166 | 16.5 | 1,962 | 0 | 3 |
| 5c488205 | 0 | 14.9, 66, 117 | 15.3 | 2,230 | 62,571 | 7 |
| 014f85ca | About 440 | 67.2, 328, 678 | 20.9 | 1,424 | 1 | 164 |
| 5c488205 | 0 | 15.4, 66, 116 | 16.2 | 2,150 | 74,020 | 5 |

On a quiet host the two differ little at 1,200 queries/s. The older commit collapsed for 40 s whenever the host was busy.

## Trino

The peak mix with writers and rewritten queries, on another 32-core machine. Two of its 33,970 checked answers differed; they were not examined.

| Run | p50, p99 at 100 queries/s, ms | Rate held for 60 s | CPU per query there, ms |
|---|---|---|---|
| 1 | 85, 232 | 155 | 146 |
| 2, on a busy host | 2,948, and 899 errors | 150 | 148 |
| 3 | 93, 277 | 168 | 137 |
