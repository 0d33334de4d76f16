# CORE8: a member behind a slow link refused the same entries many times

**Found by** independent testing of the cluster core.

**Symptom.** A backlog of 7 MB over 1 MB/s took 5 to 13 attempts, and up to over 90 s.

**Cause.** Heartbeats wait behind a large request on the same connection. After 4 s the follower regarded the leader as unreachable, and refused the request when it had arrived.
The leader also gave up after 10 s, whatever the size.

**Fix.** The arrival of a part of a message counts as contact. A Raft call's timeout grows by a second per 64 kB, and a call that the full send queue would drop fails at once.
Smaller requests alone were rejected, since one entry can have 8 MB.

**Cost.** The leader waits longer before it repeats a large request to a follower whose disk hangs.

**Test.** `PartialConnectivityTest.catchesUpOverASlowLink`.
