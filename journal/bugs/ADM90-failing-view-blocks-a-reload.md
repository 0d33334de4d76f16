# ADM90 = ADM93: a view that already failed blocked a reload

**Found by** independent testing of accounts and administration. The fix of [ADM9](ADM9-reload-breaks-created-view.md) caused both.

**Symptom.** A reload with `exclude` was rejected, and the table stayed readable, because of a view whose owner was removed (ADM90),
or because of a view of a backend that was down (ADM93).

**Cause.** A view counted as working if its columns could be derived. That ignores its owner's grants, and uses the tables that an unreachable
backend had last, which the backend's new connector cannot read.

**Fix.** `ViewRegressionCheck` also checks the owners' grants, and ignores HV00N for a view of a backend that fails already. That covers configured views too.

**Cost.** A change during an outage is not checked against that backend's views. A view whose table was just dropped still counts as working until the next discovery.

**Tests.** `BackendReloadTest.excludesTheTableOfAViewWhoseOwnerCannotReadIt` and `changesAnUnreachableBackendThatViewsRead`.
