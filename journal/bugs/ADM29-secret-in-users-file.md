# ADM29: a secret file of the users file was not followed

**Found by.** Independent testing of the operator's tools.

**Symptom.** With `password: ${file:...}`, the old password kept working after the file changed. Any `user` command
replaced the reference by its value.

**Cause.** The users file's references were neither watched nor kept.

**Fix.** They are watched with the file. A command writes the reference of every value that it did not change
(`SecretReferences`). Cost: not measured.

**Test.** `ReloadTest.watchesTheSecretFilesOfTheUsersFile`, `UserCommandTest.keepsTheReferencesOfUnchangedValues`.
