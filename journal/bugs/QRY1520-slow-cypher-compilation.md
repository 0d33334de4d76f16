# QRY1520: Neo4j compiles some statements for minutes, also after the query's timeout (open)

**Found by.** Independent testing of the backend engines found the aggregations. A developer's search for the same mistake added the conditions and sorts.

**Symptom.** No answer is wrong.

- `a OR b AND (c OR d AND (...))` on 2,000 nodes took 4 s with 14 levels. With 25 it got 57014 after 10 s, and Neo4j still used a core for it a minute later.
- A pushed aggregation with hundreds of keys or aggregates still used a core a minute after its timeout.
- A sort by 200 keys exceeded a timeout of 10 s.

**Cause.** Neo4j's compilation time grows exponentially with the nesting of AND and OR (`groupInequalityPredicates`), and faster than linearly with the items of an aggregation or a sort. Its compiler ignores a termination.

**Failed attempt.** Wrapping the condition in `coalesce` did not shorten the planning.

**Rejected attempt.** `NestingLimits` scanned the finished Cypher and declined over 12 levels of AND and OR, which brought the condition to 0.3 s. `Block.MAXIMUM_ITEM_COUNT` declined an aggregation or a sort with over 64 items. Both were removed: thresholds and a text detector avoid the measured cases, but do not fix the cause.

**Test.** `Neo4jPatternTest.declinesNestedConnectivesThatNeo4jWouldPlanForMinutes` and `declinesAnAggregationOrSortWithTooManyItems`, known bugs. They show that the slow statement is generated, and do not run it.
