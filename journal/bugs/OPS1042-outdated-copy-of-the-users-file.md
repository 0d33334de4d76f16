# OPS1042: the import of an outdated copy of the users file undid a revocation

**Found by.** Independent testing of the operator's tools.

**Symptom.** A grant was revoked in one planner's file and imported. The other planners reported their unedited copies as edits, and advised `user import`, which restored the grant.

**Cause.** An import compared a file only with the latest import, so an earlier version counted as an edit.

**Fix.** `ReplacedEntries` records a digest of each entry that an import replaces. A file that has such an entry again is ambiguous, so its import is refused, unless the entry only revokes. The warning and the manual say to copy the imported file. Cost: a grant that an import has revoked can be given again only with a command. Imports of earlier releases recorded no digests, and an outdated entry with a further edit counts as an edit.

**Test.** `OutdatedUsersFileTest.importsARevocationButNotTheFileBeforeIt`.
