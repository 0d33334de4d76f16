# QRY1330: a deep expression on a Neo4j table got HV00N from a healthy backend

**Found by.** Independent testing of the backend engines.

**Symptom.** A filter with a sum of 46 integer terms, or with 150 nested CASE expressions, failed with `unexpected Bolt message 126`.

**Cause.** The translation bounded the length of an expression, but not its depth. Neo4j's compiler overflowed its stack, could not encode the FAILURE, and answered the PULL with IGNORED, which counted as a protocol error.

**Fix.** `NestingLimits` declines a statement with over 64 levels of brackets and CASE, about half of what overflows. It reads the finished text, so it also covers guards and inlined projections.
IGNORED without a FAILURE is now a failure of that statement, so a server with a smaller stack causes a rerun with less pushed.

**Cost.** One pass over each statement's text. Shunter evaluates sums of about 21 to 41 integer terms, and expressions of similar depth, which Neo4j evaluated before.

**Test.** `Neo4jPatternTest.declinesAnExpressionThatWouldOverflowTheStackOfNeo4j` and `BoltConnectionTest`.
