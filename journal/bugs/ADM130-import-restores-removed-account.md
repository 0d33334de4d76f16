# ADM130: an import restores a removed account

**Found by** independent testing of accounts, before any release had `user import`.

**Symptom.** After `user remove ana`, an import of a file with an edited grant of `ana` restored the account with its old password and its views.
So did an import of an older file, if the previous import had lacked the entry. An unedited entry stayed removed.

**Cause.** A file's entry determines its account id, and the three-way comparison sought conflicts only among accounts that still exist.

| Option | Result |
|---|---|
| Refuse every edit of a removed name | Breaks the documented replacement by `user remove` and an import, and misses the older file |
| Store the ids of the previous import | Misses the older file |
| Store the id of each removed account whose name was imported | Chosen. It takes one catalog entry per such removal |

**Verdict:** fixed. An import refuses those ids. Tests: `UsersImportTest.refusesAnEditOfARemovedUser` and `refusesARemovedUserInAnOlderFileButAcceptsANewAccountOfItsName`.
