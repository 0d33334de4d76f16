# CORE141: a conflict of two clusters after every member had served

**Found by** simulation seed 300781. The fault was the simulation's.

**Symptom.** After a forced recovery, every member served. They then refused statements and asked for `cluster keep`.

**Cause.** The recovery was forced on one of five members while the other four served. The clusters met at 31.1 s, and the new one refused from 37.1 s, within the documented 7 s.
The simulated operator waits while two clusters serve. But the recovery phase ended as soon as the new cluster's one member served, and the operator with it.

**Fix.** The phase also lasts until no running node belongs to another cluster, which is stricter: [two clusters that keep serving](LIM36-eased-simulation.md) now fail it.

**Test.** `SimulationTest.reportsNoConflictAfterEveryMemberHasServed`.
