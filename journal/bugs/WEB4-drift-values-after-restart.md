# WEB4: a restarted planner showed wrong values for earlier drift events

**Found by.** Independent testing of the console.

**Symptom.** An event from 13.6 ms to 75.3 ms read "–" to 9.67 ms.

**Cause.** The values come from the models before and after an event, and a restarted planner took its current model for
the latter.

**Fix.** An event from before the planner's start has no values. Cost: none.

**Test.** `DriftHistoryTest.hasNoValuesForAnEventBeforeTheStart`.
