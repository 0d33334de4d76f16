# KA15, KA17, KA18, KA19: what inferred schemas still get wrong

**Found by.** Reviews of the design. All four are open; no fix was built.

**KA15.** `SELECT *` lacks a rare field. An exact column list needs a scan of the table before each such query. Detecting
fields in the returned rows would make the columns depend on the plan, since a pushed join or sort returns no whole
documents.

**KA17.** A mistyped value in an excluded row raises HV004 only if the plan reads that row. Raising it under every plan needs
a scan for each look-up; never raising it needs an error value that every operator carries along.

**KA18.** Planners that first see a field at the same time can store unrelated types. A planner answers before its facts are
replicated, so a fix must make the first use of a column wait for a decision of the cluster.

**KA19.** A field name with `.` or a leading `$` cannot be part of a path, on which filters, projections and type checks all
rely. Neo4j's ZONED TIME and VECTOR have no mapping to a column type.

**Test.** The four expected failures in `MongoChangingCollectionsTest`.
