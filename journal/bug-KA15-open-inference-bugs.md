# KA15, KA17, KA18: what inferred schemas still get wrong

**Found by.** Reviews of the design. Each is reproduced by an expected failure in `MongoChangingCollectionsTest`.

**KA15 (partly fixed).** `SELECT *` lacked a field that no sample had met. A MongoDB `find` of all columns fetches whole
documents, and the decoder reports those with an unknown field, which becomes a column. So does a pipeline that only filters, sorts,
limits and adds computed columns. Open: a pushed join, union or grouping returns no whole documents, nor does Neo4j. Cost: such a
command is never covered by an index; not measured. Tests: `findsAFieldThatOneOldDocumentHasGained` and `findsARareFieldThroughAnAggregation`.
The repeat for a new field gave 0A000 to a client that had described the statement; it keeps the first result (`InferredQueriesTest.answersADescribedQueryThatMeetsARareField`).

**KA17 (open, no fix was built).** A mistyped value in an excluded row raises HV004 only if the plan reads that row. No plan
returns a wrong row. Raising it under every plan needs a scan for each look-up; never raising it needs an error value that
every operator carries along.

**KA18 (open, no fix was built).** Planners that first see a field at the same time can store unrelated types. Facts are a set
without an order, so no planner can tell which type came first. A fix must order them in the model, which changes its format,
and make the first use of a column wait for that decision. Until all planners had the new release, they would disagree.
