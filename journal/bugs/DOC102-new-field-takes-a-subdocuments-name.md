# DOC102: a replacement's new field takes the column name of a subdocument

**Found by** independent testing of replaced MongoDB collections, in one run.

**Symptom.** A view of `user.address` read the new field `user_address` after a replacement that has both.

**Cause**, from reading the code. A replacement inherits the names of sampled fields only.

**Not fixed.** Inheriting such columns [failed other queries](DOC91-inherited-column-does-not-fit.md), and was deleted. No further fix was attempted.

**Test.** `MongoInferredNameTest.keepsTheColumnNameOfASubdocumentInAReplacement` is expected to fail.

**Verdict**, with [committed columns](../committed-columns.md); it replaces the open points above. Fixed. A subdocument gets its name together with its first child. Test: `MongoInferredNameTest.keepsTheColumnNameOfASubdocumentInAReplacement`.
