# ADM47: `cluster add` made a drained node a member that served nothing

**Found by** independent testing of the operator's tools. After `remove` and `add` of a running planner, the command failed with "was added, but is DRAINING".

**Cause.** `remove` drains the node, only a restart ends a drain, and a removed node's state does not show it.

**Fix.** Heartbeats report the drain. The leader refuses the addition before it changes anything, and advises a restart.

**Test.** `MembershipTest.refusesToAddADrainedNodeUntilItIsRestarted`.
