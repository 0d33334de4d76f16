# CORE101: one oversized view made catalog queries and reloads fail, and could not be replaced

**Found by.** Independent testing of the core.

**Symptom.** After `CREATE OR REPLACE` had enlarged a view that another references 200 times, catalog queries,
`pg_reload_conf()` and a replacement of the dependent view failed for lack of memory on an idle planner.

**Cause.** The tokens of expanded views count toward the query's memory, but not toward the planning limit, so the analysis
ended with 53200 instead of 54000. Since the fix of CORE92, 53200 propagates as a transient error.

**Fix.** `PlanningBudget` reports 54000 if planning runs out of memory after it has itself charged over 128 MB, tokens
included. Such a view counts as invalid, even if it would fit without the user's other queries. A first attempt kept the
tokens charged, so the release of the budget raised 53200 again. Charging tokens to the planning limit would refuse queries
that work now.

**Open.** If a query can never reserve 128 MB, the analysis still ends with 53200, which cannot be told from CORE92's case.

**Tests.** `ViewAnalysisFailureTest.treatsAViewAboveThePlanningLimitAndTheMemoryLimitAsInvalid`, and the expected failure
`listsColumnsUnderAMemoryLimitBelowThePlanningLimit`.

**Verdict;** it replaces the open point above. Fixed. `ViewColumnCache` keeps each view's columns, or the fact that it is invalid, with the
catalog look-ups that its analysis made. An entry holds in every catalog that answers those look-ups alike, so other views' DDL, a session's
temporary views and discoveries of other tables cost no analysis. The first listing after a start or a relevant change still analyzes the view.

| Option | Result |
|---|---|
| Store the columns in the replicated view | Not built. A view's types follow its tables, so stored ones would become wrong, and a configured view has no stored form |
| Cache per catalog version | Not built. Every `CREATE VIEW`, temporary ones included, makes a new version |
| Cache with the recorded look-ups | Chosen |

An analysis that runs out of memory after it has itself charged half of `WorkMeter.getByteLimit` marks the view as invalid. The whole limit
cannot be the test, since the catalog query holds some memory too. An ordinary query keeps its 53200.
Tests: `ViewAnalysisFailureTest.treatsAViewAboveTheMemoryLimitAsInvalid` and `analyzesAViewAgainOnlyAfterAChangeOfWhatItNames`.

**Still open.** `shunter.views` does not use `ViewColumnCache`, and the cache of templates keeps no errors, so each query of it analyzes every invalid view again.
`analyzesAnUnchangedInvalidViewOnlyOnce` is an expected failure.
