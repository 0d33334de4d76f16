# OPS622: an import undid a revocation that was made on 95c7bc85

**Found by.** Independent testing of the fix of OPS541.

**Symptom.** On 95c7bc85, a grant was added to the users file and by a command, and then revoked by a command. After the upgrade, `user import` granted it again.

**Cause.** That release records no changed entries, and an empty record counted as "no command has run".

**Fix.** An import marks the record as complete if every member keeps it. Without the mark, an import refuses every edit, and names the remedies: commands, or one import of the unedited file.
Setting the mark as soon as no planner's file has edits was rejected, since the imported file can lie anywhere.

**Cost.** One such import after an upgrade. That includes c60665fa, whose imports cannot be told from those of 95c7bc85.

**Test.** `UsersImportTest.refusesAnEditThatCommandsOfAnEarlierReleaseMayHaveUndone`.
