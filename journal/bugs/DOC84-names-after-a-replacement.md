# DOC84, DOC85: a replaced MongoDB collection changes or loses columns

**Found by** independent testing of the MongoDB connector.

**Symptom.** After `$out`, the column `user_id` read the field `user_id` instead of `user.id` (DOC84). A view of a subdocument or a map's key got 42703, which 98c91eca does not (DOC85).

**Cause.** A replacement has a new schema key. It inherited no names, and the search for former fields added only leaves that no column covers. A view's missing column started no search.

**Fix.** `SchemaKeyHistory` stores the order of a collection's keys among the facts. A new key inherits the former one's column names.
A view's missing column starts the same search as a query's, also for a user who may read only the view.

**Cost.** Each replacement stores one more fact, and one for each nested or renamed field, under keys that older planners ignore. A suffix stays after the competing field is gone; a declaration removes it.
Each query of a view whose field is gone searches for up to 5 s before its 42703.

**Tests.** `MongoInferredNameTest.keepsColumnNamesOfAReplacedCollection` and `MongoInferredReplacementTest.answersAViewOfANamedColumnAfterAReplacement`; `MongoSchemaReplicationTest.keepsColumnNamesOfACollectionReplacedDuringARestart`.
