# HIST309: `user remove` reported that a confirmed user does not exist

**Found by.** Independent testing of recorded histories, once, while the planner's link to the leader was cut.

**Symptom.** After a confirmed `user add`, `user remove` exited with "does not exist", although it took effect.

**Cause.** Two paths give that symptom. It is unknown which of them occurred, since it never recurred on real processes.

1. An earlier `user remove` times out at a paused planner, and runs after the `user add`. `CommandRevision` excludes that (`DelayedCommandTest`).
2. `DefinitionService` took any revision but the base for a decision, and then read the definitions again for the outcome. A restart of the node's replication begins with the initial state.
   If the second read found the base again, the change counted as superseded while it could still be committed, and `CatalogStore` repeated the edit. That path is shared by all changes of users, roles and views.

**Fix.** `DefinitionProposal` takes the outcome from one state, which must contain the change, or the base and a successor. `Client` and `Calls` send a request once.

**Cost.** A node that has missed over 1,000 changes reports 08007 after 15 s instead of at once.

**Tests.** `DefinitionProposalTest`, `DefinitionFaultTest.confirmsEachChangeWhileTheLinkToTheLeaderFails`.
