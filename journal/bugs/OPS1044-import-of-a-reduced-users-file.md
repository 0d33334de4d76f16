# OPS1044: the import of a reduced users file advised removing every user

**Found by.** Independent testing of the operator's tools.

**Symptom.** An upgrade step required `user import`. With a file that was reduced to `format_version: 1`, as the manual allows, it failed, and advised `remove` for each user.

**Cause.** The import took the empty file for a removal of all entries, and the step had no exception.

**Fix.** The step excepts such a file, and its import fails with the advice to use commands.

**Test.** `OutdatedUsersFileTest.importsNothingFromAFileWithoutEntries`.
