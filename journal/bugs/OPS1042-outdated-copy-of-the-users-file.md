# OPS1042 and OPS1192: the import of an outdated copy of the users file undid a revocation

**Found by.** Independent testing of the operator's tools.

**Symptom.** A grant was revoked in one planner's file and imported. The other planners reported their unedited copies as edits, and advised `user import`, which restored the grant.

**Cause.** An import compared a file only with the latest import, so an earlier version counted as an edit.

**Failed attempt.** Recording a digest of each entry that an import replaces, and refusing its return unless it only revokes. That also refused every intended second grant, which two test classes make, and missed imports from before an upgrade (OPS1192).

**Fix.** The content cannot tell an outdated copy from an intended return, but the modification time can: an import with edits is refused if its file is older than the last imported one. The warning and the manual say to copy the imported file. An outdated copy that was saved or copied later counts as intended; the import then prints each entry that it changes.

**Test.** `OutdatedUsersFileTest.refusesACopyFromBeforeARevocationUntilItIsSavedAgain`.
