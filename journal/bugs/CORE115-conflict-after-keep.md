# CORE115: a cluster reports a conflict after its rivals were moved

**Found by** simulation seed 117210. The fault was the simulation's.

**Symptom.** The kept cluster served, and then refused statements because of nodes that had already moved to it.

**Cause.** The rivals were moved at 34.25 s, just before they counted as confirmed. At 35.1 s, while none of them ran, the leader counted one as confirmed, which takes a delayed heartbeat, and then committed the conflict.
The real `keep` begins a view after it has moved a node with a majority, and a view restarts the confirmations. The simulated one did so only if a conflict was committed.
The first guess, a delayed `SetRivals`, was wrong.

**Fix.** The simulated `keep` also begins a view when it moves a node whose majority the leader hears. No check changes, and the five other fixed seeds that pass keep their event counts.

**Test.** `SimulationTest.commitsNoConflictAfterTheOperatorHasEndedIt`.
