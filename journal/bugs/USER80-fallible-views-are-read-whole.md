# USER80, USER85: a look-up in a view read the whole view

**Found by.** Independent testing of the fix of [USER22](USER22-error-in-hidden-row.md), in a form that was undone.

**Symptom.** For a reader without table grants, a look-up in a filtered view took 4,167 ms instead of 12 ms on MongoDB (600,000 rows), 679 instead of 8 on Neo4j,
222 instead of 15 on ClickHouse, and 111 instead of 24 on Parquet, on a busy machine. Beside writes, two of four on Neo4j got 40001. One mistyped value in a column of the view's conditions fails every look-up (USER85).

**Cause.** A view that could fail on a hidden row admitted no filter. That covers every filtered view of MongoDB, Neo4j or Parquet.

**Fix.** That rule was removed, since it was worse than the leak. Narrowing it repaired only numeric arithmetic and aggregates. If a condition fails on a row, its
visibility is undefined: the query must fail for all of the reader's values, which takes a whole read, or omit the row silently, or reveal that it matched.
Failing all queries only after a first error does not help, since a linear search finds the value. Cost: parts of USER22, USER73 and USER82 are open.

**Test.** `ViewLookupTest`.

**Verdict.** The cost is accepted for MongoDB, Neo4j and the lake, unless the owner sets `security_barrier = false`. See [the proof of a barrier](../view-barrier-proofs.md).
