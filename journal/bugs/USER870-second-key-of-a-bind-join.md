# USER870: a second join equality still failed under a bind join

**Found by.** Independent testing of the fix of [COPY582](COPY582-second-join-key-fails.md).

**Symptom.** `ON o.customer = r.customer AND o.id = r.batch * 100` got 22003 for a row without a partner once the planner chose a bind join.

**Cause.** Only a join marked the errors of its keys. A bind join computes the key in a projection before it, so no run without that key followed.

**Fix.** The function that keeps such a key in Shunter during a lazy run marks its errors, in whichever operator it is evaluated.

**Test.** `ErrorDifferencesTest.failsOnNoSecondKeyOfABindJoin`.
