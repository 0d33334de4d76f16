# Cardinalities as products of learned factors

Its probes are superseded by [bounded-probes](bounded-probes.md).

**Problem.** Backends give no statistics. A new template must be planned well on its first run, from
what other templates have shown, and a hot key must get another plan than a cold one.

**Options considered.**

1. A table from the hash of a logical subexpression to its observed row count. It is exact for
   repeats, and says nothing about a join of the same tables under another filter. It also cannot use
   a bind join's result, whose size depends on how many keys were sent.
2. A product of factors: table size, distinct counts, one selectivity per predicate and join edge,
   each a prior times a learned correction. Every measured count, of a fragment, a key set or a
   central join, is one linear equation in the logarithms of the factors.

**Choice.** Option 2, with option 1 as one more factor that belongs to the query class. The error of
an estimate is divided among its factors in proportion to their variances (a diagonal Kalman
filter), which gives the back-off from literal to template to prior without any rule for it.

Design details, reasoned and not measured singly:

- **Join correlation is attached to the edge**, keyed by the filters on both tables. Keyed by the
  joined set, it would depend on the join order that happened to run. On the edge, a bind join and a
  hash join train the same factor.
- **A value's own factor is stored only if it explains an error of 4x on 100 rows or more.** Storing
  every literal would let cold keys evict everything else.
- **Aggregates train only their own factor.** Otherwise a wrong guess about the number of groups is
  blamed on the filters below.
- **Corrections restart once, when a table's first probe arrives.** They were fitted against a guessed
  size of a million rows, and their variances have collapsed by then.
- **A running query overrides the model.** After a cap is exceeded, the filter runs with prior
  variances on a private copy, or a confident model would choose the same plan again.

**Probes.** Learning alone cannot separate a table's size from a filter's selectivity: a look-up by
key returns one row whatever the size. So the leader counts each table and reads its first 20,000
rows. The first rows are not a random sample. For `shipments.order_id`, which rises with the storage
order, the jackknife estimator would give tens of thousands of distinct values for a million. Such
columns are recognized because distant rows repeat values much less often than nearby rows do, and
are extrapolated linearly instead. [placement-parts.md](placement-parts.md) has what probes gain.

## Columns that follow the storage order

Ids, dates and months of a fact table rise together. Treating them as independent did harm in three ways.

- The peak mix filters invoices by a day and by its month. The product was 36 times too low, the error
  went to the month's own factor, and a filter on the month alone was then 3 to 5 times too high. Of several
  filters on clustered columns only the narrowest now counts, and a value that a probe has measured gets a
  low variance. The month's estimate fell from 146,000 to 37,000 rows; it has 33,000.
- Two tables filtered to the same month have far more matches than independence predicts. A filter on one
  clustered column now lowers the distinct counts of the others.
- It hid that a month's keys are dense, which [key ranges](search.md#key-ranges) need.

**Detection took three attempts.** The test for repeated values fails for unique columns. Comparing the
span of the first rows with the table's range works until a parallel load interleaves runs from several
parts of the range, as MongoDB's did in some runs only. The column then got a histogram of those runs, and
a month was estimated at 1,058 rows instead of 140,000. A column is now also clustered if adjacent values
are five times closer than arbitrary ones.

**A probe that timed out was worse than none.** If the scan for minimum and maximum missed its deadline,
the range of the first rows stayed, so every recent month looked empty. That is the probable cause of one
first run at 9 times the oracle. The ends of indexes are now read with `ORDER BY ... LIMIT 1` before any scan, a rising column is
extrapolated, and the range of a key bounds a count that timed out.

**Histograms** of 64 equal intervals replaced the uniform assumption for other numeric columns:
`shock_g > 4` went from 588,000 to 3,800 rows, of 2,800. Equal depths would be better for the dense end,
but would put values of the table into the model. With all these changes, the q-error of first runs on the
ad hoc suite fell from 1.54 (median) and 24 (p95) to 1.24 and 12. Plans gained nothing measurable on
stand-ins ([placement-parts.md](placement-parts.md)).

**Guesses err low where the executor can correct them.** A `HAVING` bound was taken to keep 20%, so
TPC-H Q18 pulled three tables for 57 groups and took 6.3 times the oracle. Too many keys stop a run before
they are sent, while too few are never noticed, so the guess is now 4%.

**An unprobed table** is assumed to have 4 million rows instead of 1 million, after an untrained model at
scale 10 pulled 15 million shipments that keys would have avoided. At scale 1 the result is mixed: `prior`
went from 1.58 to 1.50 times the oracle on stand-ins, and from 1.43 to 1.53 on real engines. It still scans
a 2-million-row collection in two ad hoc queries, because a scan of the supposedly large dimension looks no
cheaper and no cap is exceeded. That lasts until the first probes, some seconds after a start.

## Parts and capacities at commit 4f668420

| Part | Content | Capacity |
|---|---|---|
| Tables | Row count with its uncertainty, and per column the distinct count, range, histogram, keyed hashes of frequent values, and whether it follows the storage order | 8,192 |
| Factors | Corrections to row counts, from one table or join down to one literal value | 131,072 |
| Sites | Fifteen unit costs with uncertainty, and a load factor, per backend and for Shunter | 1,024 |
| Summaries | The measured time of each statement shape and size | 16,384 |
| Histories | The measured plans of each query class | 32,768 |

A full table evicts the entries that describe the least time, and the oldest among equals. The leader
trains about twice a second.

**Classes.** A query class is a [template](../docs/sql.md#templates), the [epochs](../docs/placement.md#probes) of its tables, and the expected rows of each
filtered table, in buckets of a factor of five. A frequent key and a rare key therefore have separate
plans, and a table's growth gives every dependent template a new class, whether or not it is running.

A new class is served by the plan with the lowest predicted cost. [exploration.md](../docs/exploration.md) describes
how faster plans replace it. A plan is tried only if the work that it avoids could save a fifth of the time.
