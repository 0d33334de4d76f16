# CORE92: near a user's memory limit, the catalogs listed a valid view without columns

**Found by.** Independent testing of the core.

**Symptom.** While the user's other queries held most of the query memory, `information_schema.columns` and `pg_attribute`
had no rows for a large view, and `CREATE OR REPLACE VIEW` could change its column types.

**Cause.** `SessionContext.requireColumns` took every error of a view's analysis, 53200 included, for an invalid view.
`ViewRegressionCheck` made the same mistake, so a reload could break a working view after 53200, a cancellation or an
LDAP outage.

**Fix.** Both rethrow the SQLSTATE classes 53, 57 and 58. The other handlers in `server`, `sql` and `planner` that discard
a `SqlException` skip optional work or defer the error. Cost: near the memory limit, a catalog query fails if the analysis of
any view that it reads does not fit, even if its filter excludes that view.

**Test.** `ViewAnalysisFailureTest`. A first test used a small `limits.query_memory`, which does not bound an analysis.
