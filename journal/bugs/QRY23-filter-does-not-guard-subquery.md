# QRY23: FILTER did not guard a subquery in the aggregate's argument

**Found by.** Independent testing of the SQL fixes, by comparison with PostgreSQL 18.6.

**Symptom.** 22P02 for a row that the filter excludes.

**Cause.** The test for an argument that can fail saw only the subquery's placeholder.

**Fix.** An argument with a placeholder is always guarded. The cost was not measured.

**Test.** `QueryLoweringTest.filterGuardsASubqueryInTheArgument`.
