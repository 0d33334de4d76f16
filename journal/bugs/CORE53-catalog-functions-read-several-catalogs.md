# CORE53: one query's catalog functions read several states of the views

**Found by** independent testing of the core. While transactions replaced two views together, one query's `pg_get_viewdef` calls returned
definitions of two or three commits. 98c91eca has the bug too.

**Cause.** `ClientSession.getCatalog` returned the newest catalog at each call. All catalog and privilege functions and the system tables use it.

**Fix.** Each try of a query keeps the catalog that it reads first, which includes every change that preceded the statement. The ownership of views
comes from the same catalog, because it is matched by name. A retry and the analysis before it use the newest catalog.
On real processes, 52 results of a 20 s run had mixed definitions before the fix, and none of 109 after it.

**Cost and scope.** One small allocation per try; the time was not measured. [LIM28](LIM28-definition-of-the-view-that-ran.md) later made it the catalog of the analysis.

**Test.** `CreateViewTest.evaluatesTheCatalogFunctionsOfAQueryOnOneCatalog`.
