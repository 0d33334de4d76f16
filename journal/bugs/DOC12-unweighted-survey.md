# DOC12: one string among integers made a Neo4j property text

**Found by.** Independent testing of MongoDB, Neo4j and inferred schemas.

**Symptom.** A property that the first 1,000 nodes lacked got the type of its one outlier.

**Cause.** The survey returned one value per type without its count, and the search by name took the type of its first match.

**Fix.** The survey weights each type by its count, and the search decides after up to 1,000 matches. A type that is already
stored stays. Cost: none known.

**Test.** `Neo4jInferenceTest.takesTheMostFrequentTypeBeyondTheFirstElements`.
