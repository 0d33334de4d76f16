# QRY600: any data error made a join on two keys quadratic

**Found by.** Independent testing of the fix of [COPY582](COPY582-second-join-key-fails.md), which caused it. No release has it.

**Symptom.** With 100,000 rows per side, `sum(e.id * 21475)` over `ON e.region = o.region AND e.id = o.id + 2` ran into an 8 s timeout instead of giving 22003. So did a query that the lazy run should answer.

**Cause.** Every lazy plan dropped the keys that can fail, whichever expression had failed, and so joined on `region` alone.

**Fix.** A join marks the errors of its keys. The ordinary lazy plan keeps all keys. Only if a key fails there too, or that plan equals the first, does a run at `Laziness.JOIN_KEYS` drop them.

**Cost.** A query whose key fails can run three times, and the last run can be quadratic.
COPY582 remains if the reader lacks a grant on a view's table or if the lazy run is the one for nondeterministic collations.

**Test.** `PlanRetryTest.keepsTheJoinKeysAfterAnErrorElsewhere`.
