# FILE14: peers formatted `regclass` as a number

**Found by** independent testing of the lake connector. `GROUP BY relid::oid::regclass::text` on all planners returned both `1259` and
`pg_class`.

**Cause.** A peer evaluates its split without the session, which resolves object names.

**Fix.** `SplitPlan` does not divide an aggregation whose partial plan has an expression of an OID alias type. Other session functions fail
on a peer, so their splits already ran on the coordinator.

**Cost.** Such aggregations use one planner.

**Test.** `LakeDistributionTest.agreesWithOnePlannerWhilePeersFail`.
