# DOC11: LIKE missed a match far into a MongoDB string

**Found by.** Independent testing of MongoDB, Neo4j and inferred schemas.

**Symptom.** `body LIKE '%FATAL%'` missed a match after 200,000 characters, and `NOT LIKE` returned that row.

**Cause.** The search for an inner segment takes one PCRE step per character. MongoDB's query language takes an exceeded
limit for a mismatch.

**Fix.** `$regexMatch` decides every pattern with an inner segment, and the prefix stays an index bound. It fails at the
limit, so the query runs again with the filter in Shunter. Cost: that transfer, and a slower operator; not measured.

**Test.** `MongoChangingCollectionsTest.findsAMatchAtTheEndOfALongText`.
