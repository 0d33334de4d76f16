# QRY1521: a nested repeated operand makes a Neo4j filter slow (open)

**Found by.** A developer, in the search for mistakes like QRY1331.

**Symptom.** Eight simple CASE expressions, each the operand of the next and with two branches, take 10 s over 20,000 relationships; five take 1 s. The answer is right.

**Cause.** The analyzer repeats the operand for each WHEN, and the Cypher evaluates each copy with its type guard. `IS DISTINCT FROM` also repeats its operands. Only the limit of 65,536 characters ends the growth.

**Why it is open.** No fix was tried. A lower limit would also keep long flat conditions from Neo4j's indexes. Binding every common subexpression, as NULLIF does for its operand, must keep the lazy evaluation of CASE, which is no small change.

**Test.** `Neo4jPatternTest.readsTheOperandOfNestedSimpleCaseOnce`, a known bug.
