# OPS1191: a revocation in the users file was reported only once

**Found by.** Independent testing of the fix of [OPS1043](OPS1043-unreported-revocation-in-the-users-file.md).

**Symptom.** A grant was added to the file and made with a command, and later removed from the file only. The grant stayed. One reload said so; later reloads, a restart and `cluster status` did not.

**Cause.** The file equalled the latest import again. Only the reload that replaced the previous content could tell it from an unedited file.

**Fix.** `MirroredEntries` records, in each planner's data directory, the entries in which its file has agreed with a command. While the cluster keeps that value, any other value in the file is an ignored edit.
A record in the catalog was rejected: the other planners' unedited files would count as edits.
A first version kept the record across later commands. After `user password`, no edit of the file could then end the report.

**Cost.** One new file, which earlier releases ignore, and a comparison after each change of the accounts.

**Limit.** A planner that never loaded the file with the grant has only seen the imported content, so it cannot report the removal. `user import` lists the entry in any case.

**Tests.** The tests of OPS1191 in `OutdatedUsersFileTest`. With three planner processes, the second reload, and `cluster status` and a reload after a restart, were silent before the fix and report the edit after it.
