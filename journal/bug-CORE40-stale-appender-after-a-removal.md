# CORE40: after a change of leader during a removal, no later change of members succeeded

**Found by** independent testing of changes of members under faults. `add` of the removed node timed out, the leader logged
"Found duplicated element", and a later `remove` changed the members but not the voters.

**Cause.** A new Ratis leader completes an inherited removal without stopping its appender for the removed node. Adding that node then
throws after Ratis has marked a change as pending, and every later change fails an assertion.

**Fix.** An `IllegalStateException` from a change of voters ends the incarnation, so the node restarts its replication and another leader completes the change.

**Cost.** One election, during which that node is recovering; not measured.

**Test.** None in the project. On real planners, with the leader killed during the joint configuration, `add` succeeded in the one run.
