# USER131: identifiers reveal that a first run failed on a hidden row (fixed)

**Found by** comparing a reader's `shunter.local_queries` after a look-up of a hidden and of an absent key.

**Symptom.** If the first run failed on a hidden row, as by an overflow in an aggregate's argument, the query had another `template_id`, and its `observation_id`
and `shunter.last_observation_id` skipped a number. Either told whether that row passed the reader's filters.

**Cause.** The second run has its own template, and the failed run stored an observation. Observation ids are consecutive.

**Fix.** A reader gets NULL in both columns, and a reader's failed run stores no observation. Hiding only the ids of such queries would not do:
the ids of the queries before and after it show the gap too.
Experiments still take ids, so a statistical trace remains. With `query_share: 0.3`, 15 of 150 look-ups of the hidden key skipped a number, and 2 of 149 of an absent key.
The query's time, which the manual excludes from the guarantee, shows the second run too.

**Tests.** `HiddenRowsTest.hidesThePlanOfAFinishedQuery` and `assignsNoObservationIdToAFailedRun`.
