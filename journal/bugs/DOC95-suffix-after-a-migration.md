# DOC95: a field that a replacement moves gets a suffix

**Found by** a test written for DOC92.

**Symptom.** After `$out` moved `user_id` to `user.id`, the column was `user_id_`, and `user_id` got 42703, if `SELECT *` was the first query. A regression of DOC84's fix.

**Cause.** The query sampled the replacement under the former schema key. Both fields competed there, and the new key inherited the suffix.

**Fix.** Only a discovery assigns names to additional paths, and only assigned names are inherited.

**Open.** A discovery that lists the collection before the replacement and samples it afterwards has the same effect. No fix was built; it would have to verify the UUID after sampling.

**Tests.** `InferredFieldsTest.inheritsOnlyTheSuffixOfADiscoveredColumn`; `InferredQueriesTest.keepsTheColumnNameOfAFieldThatAReplacementNests` is expected to fail intermittently.

**Verdict**, with [committed columns](../committed-columns.md); it replaces the open points above. Fixed. A moved field is always a new column, whatever the timing; the former name gets 42703 with its path until `shunter.rename_column` binds it. Test: `MongoInferredNameTest.givesAMovedFieldItsFormerNameOnlyOnRequest`.
