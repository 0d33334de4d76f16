# KC10: overload ends in timeouts instead of refusals

**Found by** the overload benchmark.

**Symptom.** After a start, an outage or a stall, admitted queries took up to 60 s.

**Cause.** A recovery suspended shedding for 60 s, whatever the wait. A stalled client pool started a recovery again and again.

**Fix.** A query that would wait behind short statements older than 10 s gets 53000, also during a recovery. It is refused on arrival, and not after
a timeout in the queue, so that it has still caused no work. A client pool starts no recovery.

**Cost.** A backlog of over 10 s that would have drained now causes refusals.

**Tests.** `SiteQueueTest.overloadDuringARecoveryIsRefusedBeforeQueriesTimeOut`, and `recoveryDoesNotPreventSheddingForever`, again within 40 s.
