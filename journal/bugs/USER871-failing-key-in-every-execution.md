# USER871: a join on a cast failed once in every execution

**Found by.** Independent testing of the fix of [QRY602](QRY602-cast-key-below-a-lookup.md), which caused it. No release has it.

**Symptom.** With invalid codes only in rows without a partner, a query took 650 to 1,500 ms instead of 20 to 60 ms.

**Cause.** A failed run trains nothing, so the form with the cast as a key stayed the best prediction. The lazy plan after it lacks all rewrites, and read a whole table.

**Fix.** The form is deleted. Disabling it for a template after an error was [not enough](QRY924-QRY926-fallible-join-keys.md). Cost: QRY602 is open again.

**Test.** `PlanRetryTest.triesAKeyThatHasFailedOnlyOnce`.
