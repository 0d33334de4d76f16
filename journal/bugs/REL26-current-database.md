# REL26: views resolved names in the user's default database

**Found by** independent testing of the ClickHouse connector.

**Symptom.** A view over `merge(currentDatabase(), ...)` returned the rows of `default`, and views with an unqualified `joinGet` or parameterized view always failed.

**Cause.** No request named a database.

**Fix.** Every statement runs in the configured database. Unqualified names of its relations, in a row policy or as a parameterized view, also count as reads for the snapshot.

**Cost.** A view or row policy that relied on the user's default database must name it.

**Test.** `resolvesTheNamesOfAViewInTheConfiguredDatabase`, `noticesAnInsertIntoAnUnqualifiedTableOfARowPolicy` and `neverReadsAnUnqualifiedParameterizedViewInASecondState` in `ClickHouseDerivedRelationTest`.
