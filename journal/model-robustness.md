# A model that survives extreme values, clock jumps and upgrades

## Non-finite values

**Problem.** `WHERE v >= 'Infinity'` on a probed `float8` column made all 15 unit costs of its backend
NaN, also after a restart. The range's width was infinity minus infinity. The NaN became a work feature,
then a summary, and every later regression included that summary.

| Option | Verdict |
|---|---|
| Fix that subtraction | Done, since the query's own plan depends on it. It protects against no other source |
| Reject invalid samples in the trainer | Done. Insufficient: see below |
| Never store an invalid entry | Done, in `BoundedTable`, the one place through which entries pass |

I expected the second option to suffice. The property test (`ExtremeValueTest`, 10,000 rounds) produced
invalid unit costs from valid samples. A summary's features were updated as `old + gain * (new - old)` in
single precision, which is 0 for an old value of 1e18, a new one of 5 and a gain of 1; the logarithm of the
prediction is then infinite. The update is now a convex combination.

**Finite outliers.** Huber's loss bounds an outlier's gradient at 1.4 for one round's summary, but the prior's
precision is 0.44. By calculation, one absurd sample moves a unit cost that has no other evidence by a factor of
24. The weight now vanishes beyond four prior deviations (400x). A Cauchy loss was rejected on paper: it
would learn only a factor of 1.6 from the first sample of an engine that really is 100 times slower than the
prior.

## Format 3

Checksums compare encoded models between nodes, so during a rolling upgrade a new node must apply deltas exactly as
an old one does, NaN and eviction by age included. Healing while decoding would give one version two models.
The model therefore carries its format. The first delta of format 3 is the migration, and removes the invalid entries on
every node at the same version.

Format 3 evicts the entry with the lowest update time plus 10,000 times the duration that it describes
(GreedyDual). A 600 s class outlives one-off 10 ms classes for 70 days; before, 36,000 of them evicted it.

## Time

Entries carried wall-clock times, and the newest observation set a round's time. One node that was a day ahead
dated tables tomorrow, which suspended their probes for a day.

| Option | Verdict |
|---|---|
| Clamp times to the leader's wall clock | The leader's clock jumps too |
| A hybrid logical clock | After a jump forward it stands still until the wall clock catches up |
| Count model versions | Their rate depends on the traffic |
| The newest entry's time, plus monotonic time since this node saw it | Chosen. It needs no new field, and continues from a stored model's dates, however wrong |

At first model time ignored wall clocks entirely. It then omitted outages and started at 1970, so `shunter.drift_events`
dated a growth 77 s too early after a fault run. It now also catches up with a wall clock that is ahead. A jump forward ages
every entry once, which advances each probe by at most one interval.
