# QRY16: a volatile field or window key was evaluated several times

**Found by.** Independent testing of the query core, by comparison with PostgreSQL 18.6.

**Symptom.** `(floor(random() * 2), id) >= (0, 0)` rejected a quarter of the rows, and `RANGE` frames over `random()` were mostly
empty.

**Cause.** Their lowering repeats the operand.

**Fix.** The fields of a row ordering, the record of a null test and the keys of windows are shared values. Windows with an equal
volatile key share one value, and `ORDER BY random() * 10` means the equal entry of the select list.

**Cost.** Not measured.

**Test.** `QueryLoweringTest.evaluatesAVolatileOperandOnce`.
