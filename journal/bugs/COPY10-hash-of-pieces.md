# COPY10: a mutation to a value with the same hash left a stale copy

**Found by.** Development, as a known issue; a design review proposed the fix.

**Symptom.** After `ALTER TABLE ... UPDATE` had replaced `the original row` by `25FP9RIimD2fmady`, queries on the copy still returned the former.

**Cause.** A mutated part was divided into pieces, and only those with another sum of `cityHash64` were loaded again. That function hashes each string without the seed, and can be inverted, so a collision takes under a second to compute.

**Fix.** The division is deleted: a changed part is loaded whole. `sipHash128` [costs more than that load](../part-barriers.md).

**Cost.** Earlier measurements gave over a second for each mutation of a part of 1.5 million rows. Queries of that table send statements meanwhile.

**Later.** That cost was too high, so [COPY660](COPY660-dispatch-mix-is-slower.md) divides parts again, by SHA-256.

**Tests.** `ClickHouseCopyTest.noticesAMutationToAValueWithTheSameHash`. `ClickHousePartTest.loadsAllOfAPartThatAMutationChanges` replaces the test of the pieces.
