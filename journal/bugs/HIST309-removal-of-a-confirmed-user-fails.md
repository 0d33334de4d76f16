# HIST309: `user remove` reported that a confirmed user does not exist (not reproduced)

**Found by.** Independent testing of recorded histories, once, while the planner's link to the leader was cut.

**Symptom.** After a confirmed `user add`, `user remove` exited with "does not exist". No read was stale.

**Cause.** Unknown. The suspicion was that the planner repeated its own removal. A reading of `DefinitionService.changeDefinitions`, `VersionRelay` and `VersionTracker` found no such path:
a repeated proposal has an outdated base revision, and a member's active version never decreases.

**Second attempt.** `Client` and `Calls` send a request once, and `CatalogStore` reruns an edit only if another revision follows its base. Changes through a follower whose link to the leader is cut, or held in either direction, were each confirmed once.
One order of events fits the record on 95c7bc85: an earlier `user remove` timed out at a paused planner, and ran after the `user add`. `CommandRevision` has excluded that since (`DelayedCommandTest`). It is not known to be the cause.

**Test.** `DefinitionFaultTest.confirmsEachChangeWhileTheLinkToTheLeaderFails` checks the suspected path, and passes. No case shows it.
