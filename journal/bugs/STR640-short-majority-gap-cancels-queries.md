# STR640: a short gap in the majority cancelled all running queries

**Found by** independent testing of the overload fixes.

**Symptom.** A query of 12 s got 57P03 when its planner's peer connections were reset once, for about 0.2 s, and when `cluster add` gave a cluster of one its second member. 95c7bc85 answered it.

**Cause.** The fix of [REV7](REV7-lost-majority-cancels-nothing.md) cancelled queries as soon as the state was `NO_QUORUM`. Only silence takes 4 s to cause that state; a disconnect or a new member causes it at once.

**Fix.** For running queries, a member counts for 3 s after it was last linked and recovered, and for 4 s after its addition (`Peers.hasRecentMajority`).
The first is the existing timeout of a link, so silence, a one-way partition and a hung disk end queries no later than before. New statements are still refused at once.
In one run afterwards, the query was answered in five resets of five, and beside the addition.

**Cost.** After a crash of the majority, running queries end 3 s later. A second member that needs over 4 s to recover still ends the first one's queries, and so does a restart of the planner's own replication.

**Open.** A longer grace for the added member would break the refusal within 5 s whenever that member never recovers. Only a member that catches up before it counts would avoid both, which changes the membership protocol.
In the expected failure, the link to the new member is silent for 5 s. Until then the first member receives the same as after a lasting loss, for which it must have refused by then.

**Tests.** `MajorityGapTest`, with an expected failure for the slow recovery, and `MajorityLossTest`.
