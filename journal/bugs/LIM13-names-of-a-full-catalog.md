# LIM13: a full catalog gave a dropped collection's names to other fields

**Found by.** Independent testing of the documented caveats.

**Symptom.** After the catalog had been full, a grant on `logins(user_id)` read the field `user.id` of a recreated collection.

**Cause.** `CommittedTables` removed the entries of dropped collections when a commit exceeded the limit.

**Fix.** Nothing is removed automatically. `shunter.remove_dormant_names`, which the refusal names, now also removes dropped collections.
Removing only names without a view or grant was rejected: configured views and an unimported users file differ between planners.

**Cost.** Where dropped collections fill the 32 MB, new ones are not served until an administrator calls that function.

**Tests.** `InferredCatalogTest.keepsTheNamesOfADroppedTableInAFullStore`, `MongoInferredNameTest.reusesTheNamesOfADroppedCollectionAfterAnAdministratorHasRemovedThem`.
