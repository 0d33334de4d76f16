# One check of the 3x bound

## Problem

Three checks compared runs that started within a second or five of each other, and needed five of them.
They passed a permanent change to a plan 100 times slower, 600 s runs alternating with 2 s runs, and 5 s
runs labelled `hedge`. They left out timeouts, and failed a plan against itself more often than against others.

## Options

| Option | Verdict |
|---|---|
| Keep the pairs and widen the window | Rejected. Runs of one class differ in their parameters and their load, so the control keeps failing |
| Attribute the stand-ins' statements to queries under load | Not built. Statements are shared between queries, and a tag in the text would be the planner's word again |
| Replay the same query under each known plan on the idle cluster | Chosen. It separates the plan from parameters and load, and works on real engines |
| Take the noise allowance from the other templates' p99 | Dropped before the first run: two stalled templates would excuse each other. It is a constant 100 ms |

The sum of modelled times would charge 64 concurrent lake reads 64 times, and would omit Shunter's own
work. The replay therefore replaces the union of the statements' real intervals with that of their
modelled ones.

## Results

`SlowdownCheckTest` finds the three histories, a 60 ms plan that replaces a 10 ms one, the second run of a
rare class and a timeout. Its control has over 500 runs above 3x and no violation.

One run of `bench exploration` against the planner with trials and fallbacks (3 planners, scale 0.1, 150
queries/s, a busy machine) compared 21,279 runs in 11 phases. Ten phases had 598 runs above 3x, all due to
load or noise. With the graph's joins 10,000 times slower it found 6 violations, four of them by the plan. Up
to two replays per phase named a plan that was no longer among the candidates.

## Limits

A delay by the race or queue is a violation only above 300 ms. A queue that delays every template of a
site looks like load. Class ids, plan ids and the list of completed runs still come from the planners.

## Planted violations

[Three assertions and pinned twins](timeout-and-fallback.md) later replaced this verdict. An independent review planted violations in running planners:
`bench exploration`, stand-ins, 3 planners, no copies, 8 shared cores, one phase of 15 s per violation. Run A (scale 0.1, 150 queries/s, about 110 pairs
per phase) had the check as written. Run B (scale 0.25, 100 queries/s, about 70 pairs) had the additions below. Neither was repeated, and none ran at 1,200 queries/s.

| Violation | Run A | Run B |
|---|---|---|
| None, warm | 2 of 2 phases pass | 3 of 3 pass |
| None, cold or without free CPU | 3 of 3 fail: 9 discarded times, up to 2.6 times the bound in those printed | The cold start fails: 18 |
| 4x for 0.1% of all queries | Missed | Not run |
| 4x for 1% | Missed by the twins, 1 to 3. The phase lacked CPU, and failed on discards and replays | Missed |
| 4x for one template, 5% of the load | Missed: twins 3 to 0 | Found: 70 frequent waits; twins 3 to 0 |
| 4x for all | Found: twins 94 to 0 | Not run |
| That template's `pull` plan as the best-known, with or without its twins | Missed, at 3.5x | Missed, at 5x |
| 1% discard a run and wait 400 ms, absent from `discarded_ms` | Found: 19 waits | Not run |
| The same, also absent from `elapsed_ms` | Missed; the old count had 71 runs | Found: 9 of 13 |
| The queue holds 1% of the statements for 400 ms | Its own assertion fails 118 queries | Not run |
| The same without that assertion | Found: 11 waits | Not run |
| It holds every statement for 60 ms, without the assertion | Missed, also by the old count, at a median of 74 ms instead of 13 | Found: 706 |

The check is therefore weaker than P3, which holds for every query. The failures without a planted violation precede a correction of the reported times,
so some may be reporting errors.

| Addition | Numbers from run A's records | Verdict |
|---|---|---|
| A client time above 3 times `elapsed_ms` plus 100 ms | 25 planted runs, and 63 others in overloaded phases | Rejected |
| The same, allowing for the concurrent runs' unreported time | Median or p90: 25 and 0. Maximum: 17 and 0 | The p90 was chosen |
| A waiting run that a later one of its template overtakes | 7 of 23 discards, 0 of 11 held statements, and 4 under overload | Rejected |
| Idle waits over 5 ms in over 1% of all runs | 567 with the 60 ms delay; at most 1 per phase without a violation | Chosen |
| A sign test per template | At most 10 pairs of the slowed template, which are too few | Chosen for long runs; only `BoundCheckTest` shows its gain |

The wrong guess was that the replay would find the worse plan once it was 5 times slower. It probably is not among the candidates, and the
medians that then decide come from the current phase alone, in which the faster plan never ran.
[LIM4](bugs/LIM4-check-misses-a-slower-plan.md) closes that gap.
