# Making exploration end

Superseded by [one-race.md](one-race.md) and [promotion.md](promotion.md).

## Problem

After four minutes at 1,200 queries/s, experiments still used the whole share of 5% of the queries, and
8 to 12% of the backends' busy time. `shunter.plans` showed why: classes with 12 measured plans had run
their challengers 340 times on average, where 8 pairs each would be 88.

## Causes

| Cause | Change |
|---|---|
| Every node proposed the same challenger every 0.4 s, while an answer takes about 1 s to reach the model | The interval grows with the number of nodes |
| A pair that arrived after a rejection reset the comparison, as if it were a retry. With several under way, no rejection lasted | Only a retry that is due, or a pair that contradicts the mean by 2.5 times, reopens it |
| A full history forgot its worst plan, which the next search proposed again | Each further challenger counts half, and a full history admits only the model's favorite |
| All rejected plans were retried after 120 s, together | Only the favorite and weakly rejected plans are, at spread times; the others wait 30 minutes |
| Nearly equal plans were measured 8 times, whatever they cost | A pair needs an expected gain of at least 2 to 5% of a run |
| A promotion reduced every comparison to one pair, so all were measured again, and noise promoted another | The pairs are kept, and each change of a class's plan demands one more pair for a small gain |
| At first, experiments moved 7.3 of 16 million transferred rows | Caps relative to the best-known plan and to the prediction. Not measured by itself |

## Results

One run of each version, on 9 planners. Experiments per 40 s with exploration on, or about 48,000 queries:

| Version | 0-40 s | 40-80 s | 80-170 s | 170-260 s | Next phase |
|---|---|---|---|---|---|
| Before | 1,891 | 2,250 | 2,024 | 2,412 | 2,463 |
| The first three changes | 1,918 | 724 | **1,562** | 1,107 | 222 |
| And the next two, with a threshold that falls as a class runs more often | 1,890 | 1,379 | 815 | 1,014 | 555 |
| A threshold of at least 2%, and the change to promotions | 1,866 | 1,266 | 399 | 498 | 115, then 52 |

The second row's peak is the wave of retries. The third row's threshold was the wrong guess: a class
that has run n times is likely to run n more, so a gain of 1/n repays an experiment. That is true, and
it means that ever smaller gains keep qualifying.

The count falls toward zero, but the share of busy time does not: it was 1.5 to 2% in that last run,
and 2 to 9% in the sixth minute of two later ones, with 16 to 83 experiments in 10 s. The table counts
that detect drift and the slowly explored report classes are the probable causes; they were not separated.

## Measuring 10% of p99

One phase with exploration against one without gave 1.09 and 1.90 within the same run, and the phase
without exploration alone moved from 73 to 146 ms: the machines lose up to 13% of their CPU to other
tenants. The benchmark now alternates phases of 10 s and pools them, which gave 1.04, 1.13 and 0.95
for the last three rows, and 1.17 and 0.99 for the final version. The 1.17 has one round at 149 ms among
others at 52 to 81, and its latency fell throughout, which counts against the phase that goes first.
The spread is still as large as the target.

## The time to choose a cached plan

The target is 50 µs at p99, and **it is missed**. On 9 planners the median is 33 µs and p99 180 to 330 µs.
Two cache look-ups woke a pool thread for their upkeep on every sixteenth call; running it inline made no
measurable difference. The profile is flat: of 271 samples, 53% compute the class key, 17% are the two
look-ups, and 11% compare the backends' load. Each planner runs a class about once a second and gets new
model objects twice a second, so the time is presumably cache misses, and the tail preemption. That is
1.6% of a planner's samples, so nothing more was tried. The background search, at 2.3%, now repeats at
intervals that triple up to 10 minutes, instead of doubling up to 2.
