# DOC70: searches for fractions take turns beside writers (open)

**Found by** independent testing of the fix of [KA16](bug-KA16-fraction-before-snapshot.md).

**Symptom.** With 1,500,000 documents, 40 clients and 50 inserts per second into another database, a look-up with `/` took a median of 4.8 to 11.7 s,
against 2.7 s on 98c91eca. In one of three such runs, 58 of 96 queries reached their timeout of 10 s.

**Cause.** Each query searches its own snapshot, under one lock, and every write in the replica set gives a new snapshot.

**Fix.** Not attempted. Sharing a scan between snapshots is what gave KA16's wrong answers. It has no test.
