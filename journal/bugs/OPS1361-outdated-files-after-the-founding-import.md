# OPS1361: a users file from before the founding import undid a revocation

**Found by.** Independent testing of the operator's tools.

**Symptom.** A cluster was founded with a file in which a grant had been revoked. `user import` of an older copy succeeded and restored the grant.

**Cause.** The founding import stored no modification time, so the check of OPS1042 had nothing to compare with until the first explicit import.

**Fix.** Each member reports the time that its file had when it was loaded, and the founding import stores the earliest, so that a later edit on any member passes. Where an earlier release stored no time, an import uses the earliest time among the members whose loaded file equals the imported one. If no member has that file any more, that one import is unchecked.

**Cost.** One more optional field in a member's report. An edit that was saved before all members' files were written must be saved again.

**Tests.** `OutdatedUsersFileTest.refusesACopyFromBeforeTheFoundingFile` and `ImportTimeTest`.
