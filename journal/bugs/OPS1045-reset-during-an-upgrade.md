# OPS1045: during an upgrade from 38670cd3, `reset_primary` acted on one planner

**Found by.** Independent testing of failovers during upgrades.

**Symptom.** The other upgraded planner kept giving HV00N, and its conflict reached all planners when the upgrade ended.

**Cause.** Until then each planner keeps its record in memory, and the function changed only the local one.

**Fix.** `PrimaryResets` has each peer repeat the reset while the catalog cannot store the record. A peer that finds another primary than the caller refuses.

**Cost.** During that upgrade the function waits 5 s for the planners that are not upgraded, and warns of them.

**Limit.** A planner that is unreachable during the reset keeps its record. The warning names it.

**Test.** `UpgradeResetTest`, and `PostgresStandbyTest` for the refusal.
