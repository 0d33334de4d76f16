# DOC24: a query of several newly filled null fields failed

**Found by.** Independent testing of the MongoDB fixes.

**Symptom.** After updates gave 12 null fields values in different documents, a query got HV004 for type jsonb.

**Cause.** The search of the DOC8 fix read 1,000 matches, which typed about one column, and a query is bound again only three times.

**Fix.** The search repeats for the remaining columns while it types one. Cost: up to one search per column, once.

**Test.** `MongoSamplingTest.typesAllNullFieldsThatUpdatesHaveFilledAfterOneMismatch`.
