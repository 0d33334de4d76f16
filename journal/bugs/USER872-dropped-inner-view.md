# USER872: a volatile query got 42501 when an inner view was dropped during its run

**Found by.** Independent testing of the fix of [OPS761](OPS761-effects-after-a-revocation.md). 95c7bc85 returned the rows.

**Symptom.** The owner replaced the outer view and dropped the inner one. No grant had changed.

**Cause.** The check after the run applied the new catalog to the former template, and an owner's right on a view ends with that view.

**Fix.** If that check fails, the query is analyzed again. If it is valid and has changed, it gets the 40001 of a changed view.

**Test.** `GrantBoundaryTest.reportsNoLostGrantIfAnInnerViewIsDropped`.
