# OPS1365: a query fails with XX000 if a reload changes its backend's `type` (open)

**Found by.** Independent testing of the operator's tools.

**Symptom.** 20 reloads that moved a backend between PostgreSQL and a lake, beside six clients, gave 14 errors such as `ClassCastException: PostgresFragment cannot be cast to LakeFragment`. No answer was wrong.

**Cause.** A statement keeps the `CatalogSnapshot` of its analysis, but the planner, `PlanRunner`, `ViewFilterCheck` and `InferredColumnCheck` resolve its backends by name in `BackendRegistry`. The new connector thus receives the old one's table handles and fragments.

**Why it is open.** No fix was attempted; two were considered from the code. An exact one resolves the backends with the snapshot in all those places, which include the shared planner and its background search, and keeps a retired backend open for a statement that holds no lease yet.
Analyzing the statement again in `QueryRetries` would have to treat any runtime exception as a possible reload, and cannot repeat a statement whose side effects cannot be undone.

**Test.** `BackendTypeChangeTest.finishesAQueryOnTheOldBackendAfterAChangeOfItsType`, an expected failure.
