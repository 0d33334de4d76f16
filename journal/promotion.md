# Promotion by a sequential test

Superseded by [slowdown-causes](slowdown-causes.md) and [exploration-losses](exploration-losses.md) as to significance, drift and the limits.

**Problem.** Two served runs that were delayed to 200 ms promoted a 60 ms plan over one with 1,100 runs at
10 ms. A challenger that its permit cut off after 10 s was rejected against an incumbent of 600 s. Five
retry schedules decided when a rejected plan ran again.

## Decisions

| Question | Chosen | Rejected, on paper |
|---|---|---|
| Evidence | Wald's test on the paired log ratio, and the challenger must also beat the incumbent's mean | Pairs alone: the defect above. Means alone: a class's parameters differ by 5 times in rows, so three cheap runs would promote any plan |
| The loser of a pair | Continues to 2 or 3 times the winner's time | Cancel it at once: a pair then gives only a sign, and cannot compare work |
| Outliers | Each ratio counts as at most 3 | The measured variance in the score: pairs of 20 and 3 times faster then fail to promote |
| Invariant | Within 1.5 times of each plan with five pairs. A violating plan is promoted, or its test restarts if its pairs contradict its mean | Always promote: a plan's mean can date from a quieter minute |
| Retests | When time in use x expected saving reaches 5 s plus a tenth of the result's age | Wall time: a daily query would retest a plan on every run |
| A placement that no longer decodes | The planner derives a successor class key | A reset sample: needs a new format, and nodes of two releases would reset each other |
| Long permits | The lease's horizon grows on demand, before the permit is sent | A horizon of `max_duration`: every new leader would wait 5 minutes. Renewal: a backend's timeout cannot be extended |

## What the simulation found

`RaceSimulationTest` runs the real planner, race and trainer over simulated backends: seven templates at 81
queries/s, 30% noise, and one statement in 200 delayed by up to 200 ms. Median and worst of 12 seeds after 15 minutes:

| Version | Plan changes | False drifts | Experiments' share of busy time in minutes 10 to 15 |
|---|---|---|---|
| First | 2.5, 19 | 6, 15 | 1.9%, 23% |
| With the four changes below, measured together | 1, 4 | 0, 1 | 1.2%, 8% |

- Equal plans traded places, since the noise of a pair (0.45) exceeded the assumed 0.35. A gain below 2 times must
  now also exceed three measured standard errors, and a test ends after 16 pairs.
- Two races that hedges won by chance counted as drift. A round now contributes its median.
- A former incumbent's lucky mean made it look worth retesting for ever. The optimistic estimate is now one deviation higher.
- A hedge that was cut off after a few milliseconds left a record that looked fast.

Two more showed in single seeds. Any favorable pair reopened a finished test, so one equal plan ran 114 times; only a pair
that contradicts the result by 2 times does now. A daily query raced the same truncated challenger every day.

## Limits

A daily query gets one experiment per run. In the simulation's first version of that case, with every unit cost about 1,000
times the prior, 20 of 30 seeds were within 3 times of the best plan on the third run. In the five others that were inspected, that plan was not among the
first candidates. More draws from the posterior raised that only to 21. The wide enumeration, which adds random
placements, raised it to 24, and now runs for queries of 5 s or more.

The means are of logarithms, so a plan that is disastrous for 2% of its class can win. Row caps and hedges bound those runs.

The suite runs three seeds. With `-DseedCount=16`, 5 of 96 cases fail: three daily queries, and two stalls in which a query
of about a second exceeds 3 times its best plan plus 1 s, by up to 13%. Experiments stay below 2% in all 16, since a plan's pairs
now override its prediction until a backend drifts; before, one seed spent 4.4% on retests.
