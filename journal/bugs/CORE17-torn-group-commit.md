# CORE17: a single node did not start after a power loss inside a group commit

**Found by** independent testing of the fix of CORE2, which caused it.

**Symptom.** The disk had written the later block of one write, and not the earlier. The node reported damage, and the advised repair lost up to 34 confirmed observations.

**Cause.** Only unreadable bytes at the end of a segment could count as an unfinished write, but one write holds several frames.

**Fix.** Unreadable bytes before an intact frame count as one too, if a sector of them is still zero.

**Cost.** This also excused damage in finished writes; see [CORE20](CORE20-zeroed-sector.md).

**Test.** `BatchLogTest.reportsNoDamageForAGroupThatLacksItsFirstSector`.
