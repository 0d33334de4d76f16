# CORE31: one inverted bit in the batch log could pass for an unfinished write

**Found by** independent testing of the cluster: in one of three runs, a single node lost an observation after one inverted bit, and logged nothing.
That run's file was not kept. Inverting every bit of a segment, at several alignments, shows the first two causes; the third was found by reading.

**Causes.**
- A frame's length begins with zeros. If it began 1 to 3 bytes before the end of a sector, those looked like an unwritten sector, so any damage to it was "torn".
- A larger length made the last frame seem to lack its end.
- Damage counted as harmless if the next batch was trained. That batch can be a copy, made after a restart, whose original is trained first.

**Fix.** `BatchSegment` reads a frame whose checksum holds up to the next frame, whatever its length says. The leading zeros of a length that
fits are no evidence. A last frame whose payload decodes is complete. Copies are not taken as successors. The format is unchanged.

**Other files.** 520 random bits were inverted in all files of a killed single node, one per start. The node refused 269 times, and otherwise had every record and definition.

**Limit and cost.** Zeros over a whole sector of the last write equal a crash. Damage that only copies follow stops a single node even if it was trained.

**Tests.** `BatchLogTest.readsOrReportsEveryBatchAfterOneInvertedBit`, `reportsAnOverwrittenHeaderOfTheLastBatch`,
`reportsNoDamageForAnySubsetOfTheLastSectors` and `takesNoCopyOfAnEarlierBatchAsTheSuccessorOfAGap`.
