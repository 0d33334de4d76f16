# DOC2, DOC9, DOC10: names of inferred tables and columns were recomputed

**Found by.** Independent testing of MongoDB, Neo4j and inferred schemas.

**Symptom.** A new field `customer_id` took the name of the column of `customer.id`, and a new label that of a relationship
type (DOC2). A label's table vanished with its last node (DOC9). A name of over 63 bytes could not be selected (DOC10).

**Cause.** Each discovery derived the names from the current fields and labels, with a fixed precedence and no limit of
length.

**Fix.** `InferredNames` stores each key's generation as a fact, and assigns names in that order. Existing keys get one
generation, within which the old precedence holds, so an upgrade renames only long names. The facts have a key of their own,
which an older planner ignores; until it is upgraded, it can still misname a newcomer. Cost: one more fact per column and
label, of 131,072 per backend.

**Test.** `MongoChangingCollectionsTest.keepsTheNameOfAColumnThatANewFieldWouldHave`,
`MongoChangingCollectionsTest.truncatesLongNames`, `Neo4jInferenceTest`.
