# OPS302: a rejected reload commits column names

**Found by.** Independent testing of recovery and reloads.

**Symptom.** A rejected file named a MongoDB server whose collection also had the field `n`. Afterwards all planners gave 42703 for a subquery that names an outer column `n`, now a dormant name.

**Cause.** `BackendRegistry.obtainBackend` gives the candidate the real `CatalogStore`, and its discovery commits before `rejectRegressions`.

**Fix.** A reload's new connector writes its inferred columns, primaries and facts to `StagedStores`, which replays them once the file is accepted.
If another planner has committed other names meanwhile, each query's comparison with the committed columns starts a discovery, as after any concurrent commit.

**Cost.** An accepted reload waits for those commits. A full catalog is noticed only then, so it no longer rejects the reload.

**Tests.** `MongoInferredScopeTest.keepsNoColumnNameOfARejectedReload`, `StagedStoresTest`.
