# OPS1042 and OPS1192: the import of an outdated copy of the users file undid a revocation

**Found by.** Independent testing of the operator's tools.

**Symptom.** A grant was revoked in one planner's file and imported. The other planners reported their unedited copies as edits, and advised `user import`, which restored the grant.

**Cause.** An import compared a file only with the latest import, so an earlier version counted as an edit.

**Failed attempt.** Recording a digest of each entry that an import replaces, and refusing its return unless it only revokes. That also refused every intended second grant, which two test classes make, and missed imports from before an upgrade (OPS1192).

**Fix.** The content cannot tell an outdated copy from an intended return, but the modification time can: an import with edits is refused if its file is older than the last imported one. The warning and the manual say to copy the imported file. An outdated copy that was saved or copied later counts as intended; the import then prints each entry that it changes.

**Faults of that fix,** from its independent testing. OPS1193: the import of a restored, older file without edits kept the stored time, so copies of the newer file still passed; it now stores the time of the import. OPS1194: one import under a clock that was a year ahead blocked all later ones; a stored time in the planner's future is now ignored. So this check, unlike the cluster's promises, needs the hosts' clocks to agree to within the time between two edits.

**Tests.** `OutdatedUsersFileTest` and `ImportTimeTest`.
