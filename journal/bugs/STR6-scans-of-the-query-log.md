# STR6: concurrent scans of `shunter.queries` ended the peers

**Found by.** Independent testing under stress.

**Symptom.** 24 concurrent scans on three planners with full logs ended both peers with `OutOfMemoryError`.

**Cause.** A peer encoded its whole log as one array per request, and the caller copied and decoded it without a
reservation.

**Fix.** Peers encode rows on demand into the existing chunks, for at most 8 responses per topic, and read the history
one file at a time. The caller decodes each chunk as it arrives, and reserves the rows for its statement. The messages
are unchanged. The 5 s timeout applies to each chunk. Cost: concurrent large scans get 53200.

**Test.** `SmallHeapTest.boundsConcurrentScansOfThePeersQueries`, `ClusterQueriesTest.streamsALargeResponseOfAPeer`.
