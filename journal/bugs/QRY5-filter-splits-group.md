# QRY5: a derived filter removed rows from a window partition or a group

**Found by.** Independent testing of the query core, by comparison with PostgreSQL 18.6.

**Symptom.** A join on `split_part(email::text, ...)` with `count(*) OVER (PARTITION BY email)` over `citext` counted 1 instead of
2 under `learned` and `bind`.

**Cause.** The keys of a bind join, and the filters that an `OR` implies, moved below the grouping, although they can tell equal
keys apart.

**Fix.** `InexactKeys` tests whether a filter can do so, also through projections and unions; such a filter is not derived.
Leaving it above the grouping would not do, because PostgreSQL moves it down itself. For that reason the query's own conditions
follow PostgreSQL 18.6, as observed: they move, unless they compare a `citext` key as text.

**Cost.** No bind join on a function of an inexact grouping key. Not measured.

**Test.** `QueryLoweringTest.keepsWholeGroupsUnderDerivedFilters`.
