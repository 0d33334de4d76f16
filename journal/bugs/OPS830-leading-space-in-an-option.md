# OPS830: `--role " r1"` kept its leading space

**Found by.** Independent testing of the account commands.

**Symptom.** The role "did not exist", and `--grant " sales"` succeeded but granted nothing. After a comma, the same space was ignored.

**Cause.** Only the separator's pattern removed spaces.

**Fix.** `ListEdit` ignores the leading spaces of each element. A removal first tries the exact text, so a grant that was stored with a space can be revoked.
Trailing spaces stay, because a table's name can end with one, and the shorter name can be another table's.

**Test.** `UsersImportTest.ignoresSpacesBeforeTheFirstRoleOrGrantOfAnOption`.
