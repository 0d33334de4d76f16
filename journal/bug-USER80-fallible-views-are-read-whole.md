# USER80: a look-up in a view reads the whole view (partly fixed)

**Found by.** Independent testing of the fix of [USER22](bug-USER22-error-in-hidden-row.md), whose cost it is.

**Symptom.** For a reader without table grants, a look-up in a filtered view took 4,167 ms instead of 12 ms on MongoDB (600,000 rows), 679 instead of 8 on Neo4j,
222 instead of 15 on ClickHouse, and 111 instead of 24 on Parquet, on a busy machine. Beside writes, two of four on Neo4j got 40001. One mistyped value in a column of the view's conditions fails every look-up (USER85).

**Cause.** A view that can fail on a hidden row admits no filter.

**Fix.** Sums and products of bounded numerics, and list aggregates above the view's conditions, do not count as fallible.

**Open.** The other views are still read whole. If a condition fails on a row, its visibility is undefined: the query must fail for all of the reader's values,
which takes a whole read, or omit the row silently, or reveal that it matched. Failing all queries only after a first error does not help, since a linear search finds the value.

**Test.** `HiddenRowErrorsTest`, whose `admitsAFilterBesideAConditionThatCanFail` is an expected failure.
