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
