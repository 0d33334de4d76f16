# QRY1520: nested AND and OR kept Neo4j planning after the query's timeout

**Found by.** A developer, in the search for mistakes like QRY1330.

**Symptom.** `a OR b AND (c OR d AND (...))` on 2,000 nodes took 4 s with 14 levels. With 25 it got 57014 after 10 s, and Neo4j still used a core for it a minute later.

**Cause.** Neo4j was in `groupInequalityPredicates`, and its time grows exponentially with the nesting. Only the operands of each single AND or OR were bounded.

**Fix.** `NestingLimits` declines a statement with over 12 nested levels of AND and OR; the query now takes 0.3 s. Wrapping the condition in `coalesce` did not shorten the planning.

**Cost.** Shunter evaluates such a condition, without Neo4j's indexes.

**Test.** `Neo4jPatternTest.declinesNestedConnectivesThatNeo4jWouldPlanForMinutes`.
