# CORE993: `force-recover` failed with "is not connected" on intact connections

**Found by.** A full test run, in which `LargeDefinitionsTest` failed.

**Symptom.** The command reported "node node2 has not moved to the cluster of node1, and needs "shunter cluster add": node2 is not connected", although node2 was connected, and moved.

**Cause.** A node with an empty log can move by itself while the coordinator's request to move is pending. Its incarnation then runs for a few ticks, and may hear a third node before the coordinator. The coordinator's router prefers that relay for a second, and `Calls.failInterruptedCalls` fails every call on the direct connection, so that Raft can retry it. The recovery does not retry. The call that forwards `force-recover` to the coordinator had the same fault, and its relayed response could be dropped, because it names the caller's earlier incarnation.

**Fix.** The requests and responses of the move and admin services use the direct connection, and only its loss or a timeout fails them. A node that is being moved is foreign to the new cluster, so no relay could reach it anyway. Cost: a member without a direct connection to the coordinator cannot forward `force-recover`; the command then fails before it changes anything, instead of halfway. The other callers retry or tolerate a failure.

**Test.** `CallsTest`. Nine plain repetitions did not show the failure. With a delay of 700 ms inserted before the move, 1 of 30 recoveries failed with that message from `failInterruptedCalls`, and 0 of 120 after the fix.
