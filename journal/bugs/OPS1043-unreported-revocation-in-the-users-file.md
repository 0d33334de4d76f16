# OPS1043: a revocation in the users file was not reported

**Found by.** Independent testing of the operator's tools.

**Symptom.** A grant was added to the file and made with a command. After its removal from the file, the reload and `user import` succeeded without a word, and the grant stayed.

**Cause.** The file equalled the latest import again, which also describes a file that nobody has edited since a command.

**Fix.** A reload also fails for an entry that agreed with the cluster before it and differs after it. An import lists each entry of the file that differs from the cluster's. 

**Open as OPS1191,** from independent testing of the fix: later reloads, a restart and `cluster status` cannot tell this file from an unedited one, and stay silent. Committing the agreed entry as the baseline was rejected without a prototype: the other planners' unedited files would then count as edits, and their import would undo the command. `keepsReportingTheRemovalOfAGrantThatACommandHasMade` is an expected failure.

**Test.** `OutdatedUsersFileTest.reportsTheRemovalOfAGrantThatACommandHasMade`.
