# QRY925: empty lists beside lists of points make `SELECT *` fail

**Found by.** Independent testing of the fix of [LIM13](LIM13-property-of-empty-lists.md), which caused it. 95c7bc85 omits the property silently.

**Symptom.** `SELECT *` gets HV004 for each node whose property is a list of points.

**Cause.** Such a list has no SQL type, so a single empty list made the column `text[]`.

**Fix.** A list of points is `jsonb[]`, with the coordinates of each point as a JSON array. The `text[]` of empty lists widens to it, as to any other array.
An earlier fix only kept `text[]` from samples with such lists. It left the error if the first sample had only empty lists, and `*` omitted the property otherwise.

A scalar beside empty lists still raises HV004, as does any value of a second type: no column type holds both.

**Cost.** `*` has a new column for such a property. During a rolling upgrade, a planner of an earlier release raises HV004 when it reads a point of that column.

**Tests.** `Neo4jInferenceTest.readsALabelWithEmptyListsAndListsOfPoints`, `readsALabelWhoseListsOfPointsFollowTheSample` and `servesAListOfPointsAsJsonArrays`.
