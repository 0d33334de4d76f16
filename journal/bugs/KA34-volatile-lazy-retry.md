# KA34: a query with random() failed on a value that no row needs

**Found by.** Differential testing against PostgreSQL during development; it was on record as a known difference.

**Symptom.** `SELECT random(), CASE WHEN id < 0 THEN (SELECT sum(a / b) FROM t) END` could fail with 22012.

**Cause.** No query with a volatile function got the lazy retry.

**Fix.** Only a function with side effects, such as `set_config`, prevents it. A second draw of `random()` or of the clock is a
result that PostgreSQL could give too. An equality that alone connects two relations still sees rows without a partner, as a hash
join's key does in PostgreSQL.

**Cost.** None.

**Test.** `QueryLoweringTest.retriesAQueryWithRandomValuesLazily`.
