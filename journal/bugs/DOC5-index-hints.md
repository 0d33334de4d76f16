# DOC5, DOC6: an index made its collection unserved

**Found by.** Independent testing of MongoDB, Neo4j and inferred schemas.

**Symptom.** Queries got 42P01 while an index was built (DOC5), and always if two indexes had one key pattern (DOC6).

**Cause.** Discovery hinted every listed index by its key pattern, and a refused hint dropped the table.

**Fix.** Unfinished indexes are omitted, also as proof of uniqueness. Hints use the index's name, and a refused one only
removes that index from the plan. Cost: none known.

**Test.** `MongoChangingCollectionsTest.servesACollectionWhileAnIndexIsBuilt`,
`MongoChangingCollectionsTest.servesACollectionWithTwoIndexesOfOneKey`.
