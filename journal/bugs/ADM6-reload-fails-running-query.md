# ADM6: a reload closed a backend that a running query still needed

**Found by.** Independent testing of the operator's tools.

**Symptom.** A query that read PostgreSQL for 8 s and then MongoDB failed with XX000 when MongoDB's secret changed
meanwhile.

**Cause.** A replaced backend was closed once no statement was active or queued, but an execution takes its slot late.

**Fix.** `ManagedBackend.retire` also waits for the executions that have announced work (`Backend.isInUse`). Cost: the
old connections stay open that long.

**Test.** `ManagedBackendTest.staysOpenForAnExecutionWithoutASlot`.
