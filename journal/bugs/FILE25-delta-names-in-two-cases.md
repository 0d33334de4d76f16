# FILE25: a Delta column returned the values of a column whose name differs in case

**Found by** independent testing of the lake fixes. delta-rs wrote `Status` and `status` into one table, and each was read from the other
where a file or a partition had only that one.

**Cause.** The fix of FILE8 ignored case for all stored fields and partition values.

**Fix.** `DeltaEntry` ignores case only for a name that no sibling in the schema shares in any case. This covers columns, struct members and
partition values.

**Cost.** One pass over the siblings for each field of each file; not measured.

**Test.** `DeltaTest.distinguishesSiblingsThatDifferInCase`.
