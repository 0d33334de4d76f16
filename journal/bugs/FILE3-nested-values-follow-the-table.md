# FILE3, FILE8, FILE9: Delta and Iceberg fields were read by the names and types of the file

**Found by** independent testing of the lake connector. A dropped and re-added struct member returned its old values, and renamed members
were swapped. A Delta column was NULL in files that spell it in another case. Nested INT96 timestamps lost their zone, and widened members
kept their old type.

**Cause.** Only top-level columns were resolved. Nested values had the names and types of the file, guarded by a comparison of sorted
logical names.

**Fix.** Each format describes a column as a `FieldSchema`. `FieldResolver` finds its stored node at every level, by field id or physical
name, and for Delta in any case unless that is ambiguous. `NestedReader` gives each member the name, type and default of the table. The
refusal of evolved structs is deleted.

**Cost.** A dropped member is still decoded. Not measured.

**Test.** `DeltaTest.matchesStructMembersByPhysicalName`, `matchesNamesInAnyCase`, `readsNestedTimestampsAsInstants`,
`IcebergTest.givesStructMembersTheNamesAndTypesOfTheTable`.
