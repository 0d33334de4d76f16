# ADM11: two planners with one audit file overwrote each other's lines

**Found by.** Independent testing of the operator's tools.

**Symptom.** Of 40,000 statements on two planners, 39,357 had a valid line.

**Cause.** `AuditLog` wrote at the length that it had read, without a lock.

**Fix.** The open file is locked, and a second planner refuses to start. Appending alone would not do, because
a rotation and the removal of a partial line need a single writer. Cost: planners that shared a file need one
each.

**Test.** `AuditLogTest.refusesTheFileOfAnotherPlanner`.
