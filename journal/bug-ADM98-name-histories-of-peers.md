# ADM98, ADM99, ADM100: planners disagree on the history of a hand-written account (open)

**Found by** independent testing of accounts.

**Symptom.** A new account got the views and history of one that was removed under 98c91eca (ADM98). An account lost its own after a partitioned planner's file lacked it (ADM99, ADM100).

**Cause**, from reading the code. `NameHistory.hasOriginalAccount` trusts a peer with a new disk. A second removal replaces the pending one. A peer cannot revert a removal that it has adopted.

A draft for ADM99 was not verified, and is not included. No test shows these bugs.
