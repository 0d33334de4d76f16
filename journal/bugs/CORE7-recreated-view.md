# CORE7: dropping and creating a view in one transaction missed a new dependent

**Found by.** Independent testing of the cluster.

**Symptom.** Session 1 dropped a view and created it with other columns. Session 2 created a dependent before
that commit. Both committed, and the dependent failed with 42703.

**Cause.** `SessionViews.checkConflicts` looked for dependents only where the last change of a name was a
drop.

**Fix.** The transaction remembers every name that it dropped, and gets 40001 if a view outside its own
changes depends on one. Cost: none.

**Test.** `StaleCatalogTest.detectsANewDependentOfAViewThatWasDroppedAndCreatedAgain`.
