# USER122: a malformed pattern fails in a branch that never runs

**Found by** independent testing of the fix of [USER106](USER106-setting-as-a-pattern.md).

**Symptom.** A reader without table grants gets 22025 where PostgreSQL answers.

**Cause.** The pattern is validated before any row is read. That fix stays, since the leak was worse.

**Test.** `HiddenValuesTest.ignoresAMalformedPatternInABranchThatNeverRuns` is expected to fail.

**Verdict.** Refused with 22025 (`refusesAMalformedPatternInABranchThatNeverRuns`): only the hidden rows could tell whether the branch runs.
