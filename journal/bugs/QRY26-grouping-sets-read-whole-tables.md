# QRY26: filters did not reach the input of grouping sets

**Found by.** Independent testing of the SQL fixes, by comparison with PostgreSQL 18.6.

**Symptom.** `ROLLUP` with `count(DISTINCT)` under a filter read 20 million lake rows: 1.2 to 4.6 s instead of 0.09 to 0.5 s. The fix of QRY4 caused it.

**Cause.** Only PostgreSQL declared which tables may be scanned twice, so all others were read once and whole.

**Fix.** The other connectors declare their stored tables too. A backend's view may be volatile, so it is read once;
`CommonFilters` moves the conditions that all references have into that read. Bind keys do not reach a view below a domain join,
which costs time only. `SampleInliner` inlines a sample that the decorrelated plan reads once, so keys reach it.

**Test.** `LayoutTest.declaresItsScansRepeatable` and `QueryLoweringTest.filtersAViewBelowGroupingSetsInItsBackend`;
`filtersASampleOfACorrelatedSubqueryInItsBackend` for the sample.
