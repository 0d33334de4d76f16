# DOC92: after a reload, a view or a column grant reads another field

**Found by** independent testing of the MongoDB fixes.

**Symptom.** `user_id` changed between the fields `user_id` and `user.id` if a discovery saw the reloaded collection empty, or with only the new competing field.

**Cause.** An inherited name without a suffix was discarded while its field was absent, and no name is reserved for an absent field.

**Fix.** An empty collection keeps all inherited names.

**Open.** A new field that a discovery sees before the former one takes its name. 98c91eca returns the name to a top-level field. No fix was built: at that discovery, the
reload cannot be distinguished from a migration of `user_id` to `user.id`. Reserving the name would give the migration's queries and views 42703 permanently,
and returning it later would change the field of a served column.

**Tests.** `MongoInferredNameTest.keepsColumnNamesAcrossAnEmptyReplacement`; `keepsTheColumnNameOfAFieldThatAReloadInsertsLast` is expected to fail.

**Verdict**, with [committed columns](../committed-columns.md); it replaces the open points above. Fixed. A name stays bound to its path for as long as the catalog has the collection's name, so the field that arrives first in a reload gets a suffix. Test: `MongoInferredNameTest.keepsTheColumnNameOfAFieldThatAReloadInsertsLast`.
