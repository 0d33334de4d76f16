# DOC90: 40001 beside repeated `$out`

**Found by** independent testing of the MongoDB fixes.

**Symptom.** Once a query had named a subdocument, or a column had a suffix, each `$out` with identical documents made queries wait for a discovery. With one every 0.1 s, all got 40001. A regression of DOC84's and DOC85's fix.

**Cause.** The check of a replacement compared the served columns with an inference that inherits nothing, while each discovery inherited the difference.

**Fix.** The check inherits names too, and ignores the `jsonb` column of a flattened subdocument. Named columns are no longer inherited (DOC91).

**Cost.** After a query names a map's key, the next replacement needs a discovery.

**Test.** `MongoInferredReplacementTest.answersBesideReplacementsWithEqualDocuments`.
