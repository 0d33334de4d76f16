# OPS1123: a change of the members counts a disk that has just hung (open)

**Found by.** Independent testing of `cluster replace`.

**Symptom.** The command ran just after another member's disk had hung, and the cluster briefly lost its majority.

**Cause.** By reading: a disk counts as hung after 4 s, so the check of the new majority counts it until then. An added member raises the majority before it has recovered.

**Not built.** A write on each counted member at the start of the change would catch an earlier hang. It cannot close the gap, since a hang just after any check has the same effect.

**Test.** None.
