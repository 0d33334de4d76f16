# ADM52: a planner with a new disk forgot removed names

**Found by.** Independent testing of the operator's tools.

**Symptom.** A hand-written account was removed, and a planner then started with an empty data directory. On that planner, the next account of
the name got the earlier one's views and query history.

**Cause.** `NameHistory.mergeHistory` adopted a peer's removal only after the name's reuse.

**Fix.** It also adopts the removal of a name that its own file lacks, if it has no record or missed a second removal. With LDAP, a later time
alone does not show a second removal: it can be the peer's start, and would take an LDAP user's views. Cost: none.

**Test.** `NameHistoryTest.adoptsTheRemovalOfANameThatItsOwnFileLacks`.
