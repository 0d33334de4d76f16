# ADM133: a user gets the name of a role

**Symptom.** `user add analysts` succeeded beside that role, and `pg_roles` had one row for both.

**Verdict:** fixed. The commands and later imports refuse a new pair. A check in the file's parser would have stopped planners whose released file has one,
so the first import accepts it, and both entries stay editable. LDAP names are not checked.
Tests: `UsersImportTest.refusesANewUserOrRoleWithTheNameOfTheOtherKind` and `importsAndChangesAUserAndARoleThatAlreadyShareAName`.
