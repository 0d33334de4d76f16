# OPS1123: a change of the members counted a disk that had just hung

**Found by.** Independent testing of `cluster replace`.

**Symptom.** The command ran just after another member's disk had hung, and the cluster briefly lost its majority.

**Cause.** A disk is reported as hung after 4 s, so the check of the new majority counted it until then. An added member raises the majority before it has recovered. `remove` had the same gap.

**Fix.** `AvailabilityCheck` asks each counted member for a synced write at the start of the change.

**Cost.** One sync per check, or 4 s beside a member that has just failed. A member of an earlier release counts without that write.

**Limit.** No check can cover a failure after it. Statements can then be refused until the added member has recovered.

**Test.** `HungDiskMembershipTest`.
