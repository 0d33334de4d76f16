# HIST43: a slow statement over few rows always starts in the short lane (superseded)

**Found by** independent testing of the queues.

**Symptom.** At 30 queries/s of a view with 2,000 rows that takes 1.5 s, 303 of 600 queries waited until their timeout, and none was refused.
Their first runs took up to all 16 connections, and another user's look-ups took 75 ms instead of 8.

**Cause.** The lane depends on the learned time only up to 12 times the prior, so that a slow period of the backend does not make every statement long.
The limit of 32 waiting long statements applied only to queries that were expected to be long.

**Fix.** It also applies to a query whose plan has 32 requeued statements waiting. Cost: none known.

**What that fix left.** Each admitted statement still started in the short lane, and was restarted. Sending a plan to the long lane while its requeued statements wait there
was rejected: only statements that complete in the short lane free look-ups that a pause has requeued behind long ones.

[One queue rule by size](../size-queue.md) has since replaced the lanes, and the expected failure for the restarts was deleted with them.

**Test.** `SiteQueueTest.planThatKeepsProvingLongIsRefused`.
