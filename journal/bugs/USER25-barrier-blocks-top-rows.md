# USER25: the latest rows and the maximum of a view read its whole table

**Found by.** Independent testing of the access fixes.

**Symptom.** For a reader without table grants, `ORDER BY id DESC LIMIT 10` and `max(id)` of a filtered view read
4,000,000 rows instead of using the primary key.

**Cause.** The fix of USER1 deleted the removal of barriers, and only filters pass one.

**Fix.** `ViewBarriers.removeUnneededBarriers` descends from the root through leakproof operators with one input, and
removes a barrier that it reaches below a limit or an aggregation. It checks the operators inside a view in the same
way before it removes an inner barrier, and stops at every join, so no expression of another view can meet a hidden
row. Cost: a query that joins such a view, or sorts or aggregates a computed value, keeps the barrier.

**Test.** `NormalFormTest.pushesOnlyLeakproofFiltersIntoAView`,
`HiddenRowsTest.hidesRowsFromATemporaryViewBelowAnAggregation`.
