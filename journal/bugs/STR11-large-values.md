# STR11: one table with large values made its whole backend unreachable

**Found by.** Independent stress testing.

**Symptom.** 500 documents of 8 MB, or one Neo4j byte array of 40 MB, gave HV00N for every table.

**Cause.** Samples had no limit in bytes, and a timeout or 53200 of one table failed the discovery.

**Fix.** Each read of a MongoDB sample ends after 64 MB or 5 s. A Neo4j sample shortens lists of text, and omits lists and
byte arrays of over 8 million elements. A timeout in a reachable MongoDB, or 53200 in Neo4j, leaves only that table unserved.
Cost: fewer large documents decide a type.

**Test.** `MongoChangingCollectionsTest.servesTheOtherTablesIfOneSampleTimesOut`,
`Neo4jInferenceTest.omitsAnOversizedValueFromTheSample`.
