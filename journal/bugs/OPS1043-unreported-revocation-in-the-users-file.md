# OPS1043: a revocation in the users file was not reported

**Found by.** Independent testing of the operator's tools.

**Symptom.** A grant was added to the file and made with a command. After its removal from the file, the reload and `user import` succeeded without a word, and the grant stayed.

**Cause.** The file equalled the latest import again, which also describes a file that nobody has edited since a command.

**Fix.** A reload also fails for an entry that agreed with the cluster before it and differs after it. An import lists each entry of the file that differs from the cluster's. 

Later reloads and restarts stayed silent until [OPS1191](OPS1191-revocation-in-the-users-file-reported-once.md).

**Test.** `OutdatedUsersFileTest.reportsTheRemovalOfAGrantThatACommandHasMade`.
