# USER873: a planner that had not been ready renewed an ended conflict of primaries

**Found by.** Independent testing of PostgreSQL's failover beside changes of the members.

**Symptom.** A planner that awaited `cluster add` saw a second primary. The operator stopped that and ran `reset_primary`. After the addition, every planner returned HV00N for the conflict again.

**Cause.** The planner merged the record in its memory into the catalog, which kept no trace of the reset.

**Fix.** A backend's entry also lists the last 16 processes against which a conflict or a reset was decided, and the merge omits those. One that still runs is recorded again by the next reading.
Discarding the record in memory was rejected: it can be the only evidence of a second primary.

**Cost.** One field in the catalog. A planner of an earlier release drops it when it changes the entry.

**Test.** `PrimaryRecordTest`.
