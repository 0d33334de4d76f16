# USER2: the counters of a query counted the rows that a view hides

**Found by.** Independent testing of clients, views and access control.

**Symptom.** `transferred_rows` of `shunter.local_queries` was positive exactly if a hidden row matched a
comparison. A binary search returned a hidden salary.

**Cause.** The query views filtered rows by user, but showed each plan's counters, also to a user who may not
`EXPLAIN` the query.

**Fix.** Each record says whether its user may read all of its tables; a record of an older peer counts as
not. If not, `QueryRows` shows a non-administrator only a list of plan-independent columns, and omits
experiments and failed runs, because a run that was retried can have failed on a hidden row. `/metrics`
counted statements per backend, which is the same channel on an idle planner, so those metrics need the grant
`shunter.backends`. The history has no plan-dependent column, and the console is for administrators. Cost: a
scraper that is no administrator needs one grant.

**Test.** `HiddenRowsTest`.
