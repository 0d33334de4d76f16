# KC41: a node that nobody heard refused statements only after 10 s

**Found by** independent testing of the cluster, as one 57P03 after 10.6 s on a lossy link. The simulation reproduces such a wait with a one-way partition.

**Cause.** A node counted every member whose heartbeats it received. If its own messages were lost, it stayed `READY`, and each statement waited for the commit's timeout.

**Fix.** A heartbeat names the processes that its sender hears, and is sent at once when they change. A member that has omitted this node for 750 ms
does not count towards its majority. The delay spares the statements of a node that resumes after a pause. Members of older releases always count.

**Cost.** A few more heartbeats; not measured.

**Test.** `OneWayPartitionTest`.
