# USER871: a join on a cast failed once in every execution

**Found by.** Independent testing of the fix of [QRY602](QRY602-cast-key-below-a-lookup.md), which caused it. No release has it.

**Symptom.** With invalid codes only in rows without a partner, a query took 650 to 1,500 ms instead of 20 to 60 ms.

**Cause.** A failed run trains nothing, so the form with the cast as a key stayed the best prediction. The lazy plan after it lacks all rewrites, and read a whole table.

**Fix.** After a value's error, the template's other forms run next, and the planner keeps to them for as long as it caches that template.

**Cost.** One failed run per template and planner. Any value's error counts, so that template then has QRY602 again.

**Test.** `PlanRetryTest.triesAKeyThatHasFailedOnlyOnce`.
