# QRY1520: Neo4j compiles some statements for minutes, also after the query's timeout (partly fixed)

**Found by.** Independent testing of the backend engines found the aggregations. A developer's search for the same mistake added the conditions and sorts.

**Symptom.** No answer is wrong.

- `a OR b AND (c OR d AND (...))` on 2,000 nodes took 4 s with 14 levels. With 25 it got 57014 after 10 s, and Neo4j still used a core for it a minute later.
- A pushed aggregation with hundreds of keys or aggregates still used a core a minute after its timeout.
- A sort by 200 keys exceeded a timeout of 10 s.

**Cause.** Neo4j's compilation time grows exponentially with the nesting of AND and OR (`groupInequalityPredicates`), and faster than linearly with the items of an aggregation or a sort. Its compiler ignores a termination.

**Failed attempt.** Wrapping the condition in `coalesce` did not shorten the planning.

**Rejected attempt.** `NestingLimits` scanned the finished Cypher and declined over 12 levels of AND and OR, which brought the condition to 0.3 s. `Block.MAXIMUM_ITEM_COUNT` declined an aggregation or a sort with over 64 items. Both were removed: thresholds and a text detector avoid the measured cases, but do not fix the cause.

**Fix, for conditions.** No AND is nested in another: the outer one becomes `all(...)` behind a CASE, which keeps the order of evaluation. A disjunction gives Neo4j a flat OR of its searchable tests, and is then checked as a value, with [shared operands](QRY1521-repeated-operands-in-cypher.md).

**Measured.** First runs through a planner, one each, on four cores under a load average of 30 to 70:

| Condition | Before | After |
|---|---|---|
| 13 nested levels; 25 levels | 1.3 s; not run again | 0.2 s; 0.5 s |
| 32 ranges of a timestamp | 1.5 s, with a plan of 22 KB | 0.24 s, 3.5 KB |
| 32 alternatives of three unindexed tests | 2.3 s, 34 KB | 0.7 s, 11 KB |

**Open.** Aggregations and sorts with hundreds of items.

**Test.** `Neo4jPatternTest.pushesDeeplyNestedConnectives`, and the known bug `declinesAnAggregationOrSortWithTooManyItems`. That one shows that the slow statement is generated, and does not run it.
