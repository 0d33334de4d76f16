# OPS1121: the warning about a missing planner was repeated for each row

**Found by.** Independent testing of the fix of [LIM20](LIM20-silently-missing-planners.md).

**Symptom.** While a member was down, `pg_cancel_backend` over many rows sent the same warning for each call that found no session.

**Cause.** The session queued every warning.

**Fix.** A statement sends each text once. Every statement that lacks rows still warns, until the member returns or is removed. Cost: none.

**Test.** `MissingPlannerTest.warnsOfAnUnreachablePlanner`.
