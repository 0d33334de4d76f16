# The cost model

Its priors and calibration are superseded by [first-runs](first-runs.md).

**Problem.** Predict a statement's time in a backend that reports nothing, for statements that have
never run, while load and data change.

## Form

An additive model per site (unit costs times work features), a residual from the most similar
statement measured there, and a load factor.

The unit costs were going to be updated per observation by an extended Kalman filter. That was dropped
before it was built: one look-up repeated 10,000 times collapses the variances along its own feature
vector, its residual is zero, and nothing is then learned from the rare large statements that matter.
Instead each statement shape and size keeps one summary, and each round refits the unit costs to the
summaries with three Gauss-Newton steps. Every shape has about the same weight, and the fit gives a
covariance for Thompson sampling.

The load factor is the change that three quarters of a site's established shapes share. In a unit
test an 8x spike goes to the load and leaves the unit costs within 35%, while a 20x slower join goes to
the join's unit cost.

## Additive against log-linear

The alternative predicts `log time` as a linear function of `log(1 + feature)`, fitted by the same
regression, with the same residuals. `bench placement --suite TRAPS` on stand-ins at scale 1, one
planner, one 8-core virtual machine, one run each; the code is in commit 86b7025.

| Model | After learning: geometric mean / sum, ms | First run: geometric mean / sum, ms |
|---|---|---|
| Additive | 49 / 1,570 | 77 / 2,249 |
| Log-linear | 57 / 5,688 | 118 / 8,576 |

The log-linear model's worst first run was 42 times the best plan. A product of powers cannot express
"a fixed cost plus a cost per row", which is what extrapolating from look-ups to reports needs.

## A wrong guess about keys

The first features had one fixed cost per statement and one cost per key. Trained on the peak mix, the
row store then priced a bind join of 35,000 keys at 618 ms; it took 69 ms. Look-ups with a few keys
have fixed costs (one more operator, binding an array), and the regression could only attribute them to
the keys. Three features were added: a fixed cost per operator, one per key set or sent table, and a
separate price for the first thousand keys.

| Ad hoc suite, stand-ins | Learned / oracle, mean and worst | First run / oracle, mean and worst |
|---|---|---|
| Before | 1.18, 2.94 | 1.71, 33.7 |
| After | 1.12, 1.89 | 1.30, 5.9 |

The second row also includes more diverse challengers ([search.md](search.md)), which cannot affect
first runs, and a lower cap on the keys of a first run, which can.

**The same idea did not carry over to MongoDB.** On real engines a bind join of 11,000 keys was
predicted at 1,191 ms and took 128, so first runs scanned the collection instead. A separate price for
the first thousand indexed rows left those queries as they were (ad hoc first runs: 1.62 times the
oracle before, 1.62 and 1.79 after), and so did lowering both thresholds from 1,000 to 32 (1.73 and
1.75). The feature stayed, at 1,000. The peak mix never sends MongoDB more than a few keys, so
its price for many keys was an extrapolation, and no choice of features could have fixed that.

**Calibration.** The table probe now looks up the keys of 200 and of 5,000 rows, twice each, in up to
two indexes. This was first planned with aggregates and sent tables too, then dropped when first runs on
warm engines were already at 1.35 to 1.42 times the oracle, and then built for keys alone: behind a 2 ms
link, 11,000 keys were predicted at 1,893 ms and took 45, and two first runs were 18 and 20 times the
oracle. In the next run behind that link, the worst first run without Neo4j was 3.7. Other changes lay
between the two runs.

## Parallel work

On TPC-H on real engines, `pull` beat `learned`, and Q13 took 3.6 times the oracle. Printing predicted
beside actual times showed one cause behind most such losses: the model knew nothing of parallelism.

| Plan | Predicted | Actual |
|---|---|---|
| 1.5 million shipments joined in Shunter, whole query | 199 ms | 30 ms |
| Q13's scan of `orders`, in parallel ranges | 1,171 ms | 212 ms |
| The same scan with an aggregate, which PostgreSQL runs as one statement | 1,326 ms | 845 ms |

1. Shunter's operators were added serially after their inputs. Probes, filters and aggregation now count
   at up to a sixth of their work toward latency, and a join's probe side has its own unit cost.
2. The split count was chosen after the search, from a predicted time that the splits themselves had
   lowered. It is now part of the statement's work, whose per-row features are divided by
   `min(4, splits^0.7)`. Only a translated statement knows whether it splits, and translation is the
   dearest part of a step, so it happens once per kind of step and only above 16 ms.
3. The residual of a similar statement scaled the whole prediction. A look-up's overhead thus made a
   keyed scan 1,353 ms where it took 20. The residual now applies to the work that both statements
   have in common, and to a quarter of the rest.
4. The regression took the latest 1,024 summaries, nearly all of them small generated queries. It now
   takes the latest 24 of each size and dominant feature.

Together with the new objective, TPC-H went from 1.28 to 1.09 times the oracle, and `pull` from 1.02 to
1.38 times `learned` (one run each, with parallel ranges in MongoDB added between them).
[placement-parts.md](placement-parts.md) has the parts singly.

## The objective

Superseded by [one-race](one-race.md).

Latency alone would pull 400 carriers in parallel rather than look up one, on every query. Total work
alone ignores that independent fetches overlap. The first objective was the mean of the two. It was biased
for large plans: Shunter's work is counted per thread, while eight ClickHouse threads count once.

| Option | Verdict |
|---|---|
| A lower weight for all work | A look-up would pull a whole small table at up to four times the cost of its key, on the 70% of the traffic that bounds the rate |
| A weight that follows the load | Every change of the weight would look like drift in the stored costs. Not built |
| Latency, plus half of the first 4 ms of concurrent work, plus 0.15 of the rest | Chosen: look-ups are ranked as before |

`learned` can still trail a latency-only oracle on an idle system.

## The load factor ran away

After repeated saturation, one backend's load factor stood at 1,748 while it was idle. Only the sum of the
load and a summary is observable. Queueing slows short statements most, so on the way up the long shapes
were reset to lower values, and on the way down they kept the three-quarter rule from seeing the recovery.
A unit test with twelve such cycles reproduced it at 53. Half of the shapes now suffice for a change
toward 1, and the factor lies between 0.5 and 64. A plain decay of 2% per round was rejected on paper:
under sustained load it moves the load into the running shapes, and makes idle shapes look cheap.

## Intervals

The first measurement of coverage gave 48% for the 90% interval of a repeated statement's time on real
engines, with a deviation of 0.15. It is now 0.35, which gives 93 to 100% on stand-ins and 53 to 98% on real
engines, where the measured pass follows a loaded phase. The intervals of learned row counts are too wide
(99%), since their noise term is meant for classes whose literals vary.

## Accuracy of the learned costs

On stand-ins, the held-out run compares six operations in four backends with their true costs. Of 30 pairs of backends that
differ by 2 times or more, 23 to 27 are ranked correctly. Aggregates are underestimated by up to 5 times and top-N by up to 16,
because the scan below them takes most of a statement's time. The warehouse scans when that is cheaper than its look-ups, so their true cost never shows.

After `sandbox slow warehouse --operator transfer --factor 100` at 40 queries/s, the learned cost of a value
went from 100 to 2,900 ns within 10 s; the true cost is 3,500. That backend's learned costs of joins and
aggregates also doubled, which is wrong. This run is from a busy 32-core machine, before commit `014f85ca`.
