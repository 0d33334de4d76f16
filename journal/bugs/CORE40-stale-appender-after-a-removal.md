# CORE40: after a change of leader during a removal, no later change of members succeeded

**Found by** independent testing of changes of members under faults. `add` of the removed node timed out, the leader logged
"Found duplicated element", and a later `remove` changed the members but not the voters.

**Cause.** A new Ratis leader completes an inherited removal without stopping its appender for the removed node. Adding that node then
throws after Ratis has marked a change as pending, and every later change fails an assertion.

**Fix.** Before a change of voters, `StaleAppenders` stops such appenders. The leader then appends an entry without effect: the removed node has
the whole log by then, and Ratis adds a node only after it has acknowledged an entry. Without that entry, the addition hung on an idle cluster.

**Replaced attempt.** Restarting the leader's replication on the exception also worked, but took a member out of the majority.

**Cost.** One Raft entry in that case.

**Test.** `RaftLogTest.addsANodeAgainWhoseRemovalBeganInAnEarlierTerm`.
