# DOC101: a subquery's subdocument binds to the outer table

**Found by** independent testing of replaced MongoDB collections, in one run.

**Symptom.** `address IN (SELECT address FROM blocked)` matched every row after `$out` had replaced `blocked` with equal documents. 98c91eca has it too.

**Cause**, from reading the code. The replacement has no such column until a search finds it, and a name that an outer table resolves starts none.

**Not fixed.** Inheriting such columns [failed other queries](DOC91-inherited-column-does-not-fit.md), and was deleted. No further fix was attempted.

**Test.** `MongoInferredScopeTest.bindsASubdocumentOfAReplacementWithinItsSubquery` is expected to fail.

**Verdict**, with [committed columns](../committed-columns.md); it replaces the open points above. Fixed. The names of subdocuments and of absent fields are dormant, and stay in scope, also through `*` in a derived table or a common table. They do not pass through a view. Tests: `MongoInferredScopeTest.bindsASubdocumentOfAReplacementWithinItsSubquery` and `bindsADormantNameWithinItsSubquery`.
