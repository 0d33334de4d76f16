# CORE115: a cluster reports a conflict after its rivals were moved

**Found by** simulation seed 117210. **Open.**

The kept cluster served, and then refused statements because of nodes that had already moved to it. The probable cause, not traced, is a delayed `SetRivals`.
The real `keep` always begins a new view, which would void that proposal. The simulated one does so only if a conflict is committed, so the fault may be the simulation's.

**Test.** `SimulationTest.commitsNoConflictAfterTheOperatorHasEndedIt` is expected to fail.
