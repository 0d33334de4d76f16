# QRY925: empty lists beside lists of points make `SELECT *` fail (partly open)

**Found by.** Independent testing of the fix of [LIM13](LIM13-property-of-empty-lists.md), which caused it. 95c7bc85 omits the property silently.

**Symptom.** `SELECT *` gets HV004 for each node whose property is a list of points.

**Cause.** Such a list has no SQL type, so a single empty list made the column `text[]`.

**Fix.** That type needs a sample with only empty lists, and an empty list that a query reads does not overrule the sample. Cost: each `*` that reads such a list samples again.

**Open.** If the first sample has only empty lists, the column exists and the error remains; declared `columns` avoid it. Undoing LIM13 would restore a silent omission. A full fix needs a type for lists of points.

**Tests.** `Neo4jInferenceTest.readsALabelWithEmptyListsAndListsOfPoints`; `readsALabelWhoseListsOfPointsFollowTheSample` is an expected failure.
