# QRY1521: a nested repeated operand makes a Neo4j filter slow

**Found by.** A developer, in the search for mistakes like QRY1331.

**Symptom.** Eight simple CASE expressions, each the operand of the next and with two branches, take 10 s over 20,000 relationships; five take 1 s. The answer is right.

**Cause.** The analyzer repeats the operand for each WHEN, and the Cypher evaluates each copy with its type guard. `IS DISTINCT FROM` also repeats its operands. Only the limit of 65,536 characters ends the growth.

**Fix.** AND, OR, CASE and COALESCE first put their repeated operands into a variable, which replaces the special case of NULLIF. An operand that can fail is bound only if every row evaluates it anyway, which keeps CASE lazy.
A lower limit on the text was rejected, since it would also keep long flat conditions from Neo4j's indexes.

**Cost.** A repeated column is checked also on rows whose branch does not read it. A value of another type there makes Shunter evaluate the expression itself.

**Test.** `Neo4jPatternTest.readsTheOperandOfNestedSimpleCaseOnce`.
