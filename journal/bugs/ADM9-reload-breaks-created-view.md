# ADM9: a reload could break or hide a created view

**Found by.** Independent testing of the operator's tools.

**Symptom.** Renaming a backend was accepted, although a view of `CREATE VIEW` read it. A configured view could take a
created one's name, and change the answers of its dependents.

**Cause.** `BackendRegistry.rejectRegressions` checked only the configured views.

**Fix.** It also rejects a file with which a working created view would fail or lose its name. A start is never
rejected. Cost: each reload analyzes every created view, not measured; and an administrator must drop or replace a
user's view before excluding its table.

**Test.** `BackendReloadTest.rejectsAReloadThatWouldBreakOrHideACreatedView`.
