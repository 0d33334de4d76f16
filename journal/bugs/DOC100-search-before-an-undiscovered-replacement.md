# DOC100: an existing subdocument gets 42703 once after a replacement

**Found by** independent testing of replaced MongoDB collections, in one run.

**Symptom.** The first query of a subdocument or map key after an undiscovered `$out` gets 42703. 98c91eca has it too.

**Cause**, from reading the code. The search adds the column to the former collection's schema, the discovery drops it, and the repeated error ends the retries.

**Not fixed.** Inheriting such columns [failed other queries](DOC91-inherited-column-does-not-fit.md), and was deleted. No further fix was attempted.

**Test.** `MongoInferredReplacementTest.findsASubdocumentAfterAnUndiscoveredReplacement` is expected to fail.

**Verdict**, with [committed columns](../committed-columns.md); it replaces the open points above. Fixed. The discovery after a search repeats it under the identity that it has listed. Test: `MongoInferredReplacementTest.findsASubdocumentAfterAnUndiscoveredReplacement`.
