# HIST500, OPS549, OPS547: a member whose disk hung stayed `READY`

**Found by.** Independent testing of the clients' record, and of the operator's tools.

**Symptom.** `status` exited with 0, so the documented rolling restart stopped the cluster, and each statement failed only after 10 s. `remove` of a healthy member passed its majority check. Without queries, a leader with a hung disk never yielded, and no revocation could commit (OPS547).

**Cause.** A member's state depended only on heartbeats, and a stall was detected only while observations awaited training.

**Fix.** `DiskMonitor` syncs one byte twice a second, and waits for that and [the oldest pending batch](HIST721-slow-disk-counts-as-hung.md). After 4 s of ticks, the member is `SLOW`, yields leadership and says so in its heartbeat. It then counts for no majority in states, `add` and `remove`.
The age of pending batches alone would have missed an idle member.

**Cost.** Two small syncs per second, and one field in heartbeats. If a majority's disks stall for over 4 s, statements get 57P03, where they waited up to 10 s before. A member of 95c7bc85 neither reports nor heeds a stall.
The replays of earlier simulation seeds run with and without the detection, which changes their schedules.

**Tests.** `HungDiskSimulationTest`, `StalledMemberTest`.
