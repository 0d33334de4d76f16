# QRY17: a sampled or volatile relation was evaluated for each outer row

**Found by.** Independent testing of the query core, by comparison with PostgreSQL 18.6.

**Symptom.** Outer rows with equal keys disagreed on `EXISTS (... TABLESAMPLE ...)`. With a subquery in `ON`, a left join drew new
UUIDs for each left row.

**Cause.** Both became the right input of an `Apply`.

**Fix.** A sample without outer columns is a common table of the statement. A volatile right input of such a join is a common
table around the join.

**Cost.** A sample in a subquery is stored until the statement ends. Not measured.

**Test.** `QueryLoweringTest.evaluatesASampledOrVolatileRelationOnce`.
