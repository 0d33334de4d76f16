# CORE113: a delayed join made an intact disk count as lost

**Found by** simulation seed 102819.

**Symptom.** Three members waited for `force-recover`, although only one had lost its disk.

**Cause.** The leader appended the `Join` of a crashed process after that of its successor. The successor concluded that another process had acknowledged entries under its name, and no longer counted as an intact witness.

**Fix.** A `Join` names the incarnation that it replaces, and is ignored if a later view has another one. That needs protocol format 3, so that all members apply it alike.

**Test.** `SimulationTest.ignoresTheDelayedJoinOfAnEarlierIncarnation`.
