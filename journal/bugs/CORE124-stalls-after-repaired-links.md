# CORE124: a cluster stalled after its links were repaired (open)

**Found by.** [A record of clients' requests under faults](../promise-check.md).

**Symptom.** On an overloaded machine, statements took up to 21 s in one cluster and 52 s in another, in the same minute, after held links were repaired.

**Cause.** Unknown. That record names two candidates: the machine's load, and the search of `/proc/net/tcp` for each abandoned connection of a cluster without TLS.

**Test.** None; no way to reproduce it is known.
