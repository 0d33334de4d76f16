# USER7, CORE3, CORE11: a lagging planner answered from outdated views

**Found by.** Independent testing of clients, and of the cluster.

**Symptom.** A planner that was paused or cut off returned the error of a replaced definition, 42P01 for a
committed view, and old results of `to_regclass`, `pg_get_viewdef` and `EXPLAIN`.

**Cause.** A planner learned of a change of views only when a query succeeded, and then repeated only a query
whose fingerprint had changed or that read a system table.

**Fix.** `SessionAnalysis.updateViews` reads the cluster's version once per statement. It runs before an error
is reported, before a function or system table reads the catalog, and before `EXPLAIN`, a volatile query and
the description of a statement over a view. Without a majority its 57P03 wins. Detecting pauses by a clock was
rejected, because it misses partitions. Cost: one more round to a majority for those statements; not measured.

**Test.** `PeerSessionTest.usesNoUnconfirmedCatalog`,
`StaleCatalogTest.reportsNoErrorOfADefinitionThatWasReplaced`.
