# Finding plans that the search lacks

The figures were measured on commit `37bdf6f0`.

## Problem

The oracle of `bench placement` picks among Shunter's own candidates, so a missing plan shape cannot show in it.

| Option | Verdict |
|---|---|
| Rewritten SQL in the oracle | Built, as the suite `analyst`. It guards known shapes, and finds no new one |
| Random queries, reported by transferred over contributing rows | Also flags what is unavoidable, such as an anti join of two large tables |
| Groups of equivalent formulations | Built, as `bench formulations`, with both reports. The fastest formulation proves that a better plan exists, and the answers check each other |

## Finds

Real engines at scale 1, single runs on a busy machine. The first round had 43 queries.

| Formulation | ms; the best of its group | Rows | Change |
|---|---|---|---|
| `x >= ALL (subquery)` | A **wrong answer**, or over 10 minutes | 2 million | [QRY302](bugs/QRY302-join-without-an-equality-loses-matches.md). The subquery is reduced to its extremum, grouped by `IS NULL` so that NULL and no row keep their effects |
| `x = ANY (ARRAY(subquery))` | 359; 49 | 1.5 million | Bound as `IN` |
| `NOT IN` on a nullable column | 1,257; 28 | 126,512 | A costed form: an anti join with keys, and searches for one NULL. It reads the subquery up to three times, so it is not always applied |
| `rank() <= 10` over a join | 2,033; 103 | 2.5 million | A limit with ties, which can drive a batch loop |
| A top-N by `a / b` over a join | 217; none better | 2.5 million | A loop or a partial aggregate may evaluate arithmetic that can fail. A data error already repeated the query without them |
| `CASE WHEN c THEN 1 ELSE 0 END = 1` | 237; 18 | | Unwrapped. Its three literals become part of the template |
| `extract(epoch FROM x - c) / 3600 < n` | 302; 18 | | The seconds or days of a difference, and a division by a positive literal, count as monotonic |

With the first four changes, three rounds on another seed had 129 queries and no wrong answer. Four were slow: a rank by a quotient, the last two rows above, and `ALL` on MongoDB below.

## Other changes

| Case | Before | After |
|---|---|---|
| `min` and `max` of an indexed field in MongoDB, 2 million documents | 3,389 ms | 7 ms: a sort and a limit per call, under `$unionWith` |
| A domain join | Read its outer table twice | A costed form shares the outer rows. The copy remains the default, since one backend can run all of it |
| `LIKE 'E%'` and `starts_with` on the lake | Read every row group | Pruned by bounds. The other engines derive this range themselves, so no rewrite adds it |
| An expression index under a linguistic collation | Unused, because of `COLLATE "C"` on the operands | Functions that no deterministic collation affects get none |
| `lower(x) = 'ascii'` on PostgreSQL 14 to 16 | Pulled the table | Pushed under "C", with the two other letters that fold to ASCII replaced |

## What remains

- `min`, `max` and a top-N on the lake read the column, although the footers' bounds could skip most row groups.
- `x >= ALL (subquery)` on a nullable column sends no bound to the outer table, and groups without an index: 2,462 ms against 8 on MongoDB.
- MongoDB runs no window function and no numeric division. Its `$group` over 2 million documents took 3.4 s, and returning one field of them 2.7 s, so neither would gain on a fast network.

## The suite `analyst`

One run on real engines at scale 1, on 8 cores of a busy machine, with four candidates, no copies, and all three [changes that were not kept](expression-costs.md#tried-and-not-kept).
Over the oracle, first runs took 1.63 in geometric mean and 5.1 at worst, later runs 1.00 and 1.35, and `bind` 3.15 and 44. A rewrite was the oracle of four queries, by at most 9%.

A run without those changes, on 7 cores of a busy machine, gave 1.61 and 3.8 for first runs, 1.06 and 2.0 for later ones, and 3.09 for `bind`. Nine first runs exceeded 1.4.

**A wrong guess.** I expected an underpriced ClickHouse read to choose wrong plans. In eight of the nine, the first run ended with the statements of the learned plan.

| Cause | Example |
|---|---|
| The same statement is slower the first time | Neo4j: 183 ms against 62, and 107 against 17. MongoDB: 358 against 174 |
| An abandoned plan, in three queries | A pushed grouping that was predicted at 14,600 rows; about 200 ms of 280 were lost |
| Planning | Up to 50 ms |

The oracle is warm, so other prices could remove little of this gap. Chunks would not remove it either, since these statements take under 0.4 s.
