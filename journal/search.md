# The placement search

Superseded by [one-race](one-race.md) and [promotion](promotion.md) as to experiments.

**Problem.** Choose a join order and a site for every operator, from a space that includes bind joins
with several key sources, sent tables, partial aggregation and top-N, in 5 ms for six tables.

## The state space

1. *Bottom-up dynamic programming over (relation set, site).* Rejected on paper. A bind join makes the
   best plan of a set depend on the keys that reach it, so subplans are not independent. A fact table
   that takes keys from two dimensions at once is not a binary join of two subplans at all.
2. *A sequence of statements.* Each step reads a connected group of one backend's relations, with keys
   from, or together with, any earlier results, and Shunter joins whatever has become connected. The
   set of relations read determines those results, so the state is one bit set, plus the step that
   applied a partial aggregate or a top-N. Bushy plans, star reductions and parallel fetches all fall
   out of it. Chosen.

The steps are also the stored form of a plan. Rebuilding validates each step, so a stale recipe can
only fail to build.

Not in the space: a backward semi-join pass (fetching only keys first), and sending to a backend the
result of a join that has not been read yet.

## Best-first against UCT

Both search the same steps with the same cost model. 60 random join trees per size over five
backends, with tables of 100 to 10 million rows, two filters and an aggregate. Regret is predicted
cost over the lowest that any method found. UCT backs up the best cost and completes a plan with the
cheapest of three random steps. One run on an 8-core virtual machine; the code is in commit 86b7025.

| Tables | Best-first, mean / worst | UCT in equal time | UCT in 10x the time |
|---|---|---|---|
| 3 | 1.00 / 1.0 | 1.00 / 1.0 | 1.00 / 1.0 |
| 6 | 1.00 / 1.1 | 1.09 / 1.4 | 1.01 / 1.1 |
| 12 | 1.02 / 1.7 | 1.30 / 6.3 | 1.11 / 1.3 |
| 20 | 1.02 / 1.8 | 1.56 / 7.4 | 1.27 / 2.2 |

Best-first wins because partial costs are informative: one bad read costs more than a whole good plan,
and is never expanded. UCT pays for a complete plan to learn the same thing.

## Time

Text to plan for a new template, median, on a loaded 32-core machine:

| Version | 3 tables | 6 | 12 | 20 |
|---|---|---|---|---|
| First | 1.2 ms | 8-10 | 25 | 28-36 |
| Aggregate overloads cached; no steps into closed states; no reduction of results under 15 rows; a lower bound for unread backends | 1.1 | 6.2 | 15 | 20-25 |

The first profile was a surprise: a fifth of the search was PostgreSQL's overload resolution for
`sum` and `count`, repeated for every partial aggregate that was tried. The four changes were made
together, and plan costs changed by under 1%.

## Mistakes

- A plan's id first hashed its steps in order. Fetching `carriers` before or after `carrier_events` is
  the same concurrent plan, and experiments were spent comparing such twins. The id is now a sum.
- The runners-up of one search differ in trivia, such as where 40 rows are sorted, so no challenger
  ever tried another join method. Challengers now have distinct outlines (tables, access, reduction),
  and may be predicted up to 10 times slower, since an experiment is cut off at twice the served time.
  Together with the fixed costs in [cost-model.md](cost-model.md), the worst learned-to-oracle ratio
  of the ad hoc suite fell from 2.94 to 1.89.
- Distinct outlines were not enough. A rare query gets about five experiments, and they went to variants
  of a 3 ms statement beside an unchanged one of 240 ms. An outline now ignores statements below a fifth of
  the longest, and one draw must avoid the longest. That query went from 5.1 to 1.0 times the oracle.
- Where two plans were predicted alike, noise in the residuals picked useless work: 400 keys of 400
  carriers, or an aggregate in MongoDB that kept nearly all its rows and took 3.6 times as long. The search for
  the expected best plan now omits keys that cover three quarters of a primary key, and every cost-based
  search omits an early grouping that keeps over 60%.

## Building fewer steps

The profile of a six-table search is flat, so only fewer steps could help. Most steps recur in many states
with the same statement. A recurring step is now queued with that statement's known time as a lower bound,
and is built only if it reaches the head of the queue. With the omissions above, six tables went from 5.4 to
4.7 ms on a saturated machine, less than the expected half. Memoizing whole statements would have left the
joins to be built, and skipping commuted steps can leave a beam without any plan; neither was built.

## Key ranges

A month of orders has consecutive ids, so `BETWEEN min AND max` selects what 27,000 keys would. The bounds
are two scalar key sets, and the range is estimated as a key set of all its values. On stand-ins that query
went from 104 to 50 ms. Two mistakes followed, both on first runs:

- 0.2% of foreign keys match nothing and lie past the table's end, so their range runs to that end: 224 ms
  against 18. The range of a foreign key is now assumed to be 8 times wider until it is measured. Sending
  the strays as a list beside a trimmed range would be exact, but the `OR` costs most engines their index.
- At one key in eight, a range returned so many rows that it took 5.5 times as long as a pushed join at
  scale 10. A range is now tried only down to one key in five.

## What else hand-written plans had

| Technique | Finding on the ad hoc suite |
|---|---|
| `DISTINCT` on the input of a semi or anti join | Added. Its gain is within the noise |
| Eager aggregation of both sides | No query has sums from two large inputs. Not built |
| A backward semi-join pass | Every chain has its filter at one end, where the search starts. Not built |
| Shared subexpressions | Repeated reads are of small tables, and run concurrently. Not built |

The rest of these queries' time is a month of documents or a full scan that every plan needs.
