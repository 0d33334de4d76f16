# ADM21: the partitions of an excluded table stayed readable

**Found by.** Independent testing of the operator's tools.

**Symptom.** With `exclude: [salaries]`, `TABLE hr.salaries_2026` returned the rows of that partition. No listing
shows partitions, so the operator's checks confirmed that the data was hidden.

**Cause.** Each relation was filtered by its own name only.

**Fix.** `PostgresCatalog` reads each partition's ancestors, and omits it if `exclude` matches one of them.
A partition that `include` names without its parent is still served. Children by `INHERITS` are listed tables
of their own, and need their own pattern. Cost: one function call per partition at discovery, not measured.

**Test.** `PostgresExclusionTest.hidesThePartitionsOfAnExcludedTable`.
