# QRY13: a join on a transcendental function lost rows

**Found by.** Independent testing of the query core, by comparison with PostgreSQL 18.6.

**Symptom.** `ON cbrt(a.v) = cbrt(b.v)` found 55 of 100 rows as a bind join, and `cbrt(v) = cbrt(2::float8)` none.

**Cause.** One side was computed by Java and the other by the backend's C library, and their last digits differ.

**Fix.** No backend evaluates a floating-point transcendental function. The `numeric` forms and `sqrt` are exact, and are still
pushed.

**Cost.** Conditions and aggregates over these functions run in Shunter. Not measured.

**Test.** `QueryLoweringTest.computesTranscendentalFunctionsAtOneSite`.
