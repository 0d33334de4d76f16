# KA17: whether a mistyped value raises HV004 depends on the plan

**Found by.** A review of the design.

**Symptom.** A mistyped value in a row that the query excludes raises HV004 under the plans that read the row, and not
under the others. No plan returns a wrong row.

**Cause.** A value is checked when it is read, and plans read different rows.

**Failed attempt.** After HV004, `QueryRetries` ran the query once more under the `bind` policy, which pushes the most and
sends keys, so that one plan would decide. Ten queries of 3,000 documents with one mistyped value ran under eight policies.
Four of them, all joins, still gave an answer under some policies and HV004 under others: no plan reads a subset of the rows of
every other plan, because the join order decides which side is restricted. The change was discarded.

**Not built.** Raising the error under every plan needs a scan for each look-up, and refuses queries that are served. Never
raising it for an excluded row needs an error value that every operator, in the backends too, carries along.

**Test.** `MongoChangingCollectionsTest.reportsAMismatchInAnExcludedRowUnderEveryPlanOrNone` is expected to fail.

**Verdict**, with [committed columns](../committed-columns.md); it replaces the open points above. Refused with HV004, as before: the value has no counterpart in the reference, and no plan returns a wrong row. Test: `MongoChangingCollectionsTest.refusesAMismatchInAnExcludedRowOnlyIfThePlanReadsIt`.

**Reopened** as part of LIM12, without a further attempt. `MongoInferredFractionTest.reportsAMismatchInAnExcludedRowUnderEveryPlanOrNone` is an expected failure.
