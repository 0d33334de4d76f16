# QRY24: a volatile condition did not protect later ones

**Found by.** Independent testing of the SQL fixes, by comparison with PostgreSQL 18.6.

**Symptom.** 22012 from a `CASE` arm after a condition with `random()`; 0A000 for a volatile row comparison in a `FULL JOIN`. The fixes of QRY8 and QRY16 caused both.

**Cause.** The guard dropped the volatile condition, and kept the later one that it protected. A value that is evaluated once needs a plan node, which a `FULL JOIN` cannot hold for both inputs.

**Fix.** A guard keeps the other conjuncts, and only safe ones after a dropped one. A `FULL JOIN` computes each shared value or subquery
in the input whose columns it uses, so a shared volatile value is drawn once per row of that input. One that uses both inputs gets 0A000. The cost was not measured.

**Test.** `QueryLoweringTest.volatileConditionProtectsTheLaterOnes` and `comparesVolatileRowsInAFullJoin`.
