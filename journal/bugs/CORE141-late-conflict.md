# CORE141: a conflict of two clusters after every member has served

**Found by** simulation seed 300781. **Open.** No checker reports a loss.

**Symptom.** After a forced recovery, every member served. They then refused statements and asked for `cluster keep`, which the simulated operator no longer runs.

**Cause.** Not traced. [CORE115](CORE115-conflict-after-keep.md) had the same symptom.

**Test.** `SimulationTest.reportsNoConflictAfterEveryMemberHasServed` is an expected failure.
