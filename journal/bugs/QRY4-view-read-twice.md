# QRY4: a backend view with now() or a volatile function gave two results in one query

**Found by.** Independent testing of the query core, by comparison with PostgreSQL 18.6.

**Symptom.** A subquery that was correlated with a view's `now() - opened_at` or `gen_random_uuid()` counted 0, and a self-join on
such a column was empty.

**Cause.** Every scan counted as repeatable, so rewrites copied it. The statements of one query also ran on several connections,
each with its own transaction time.

**Fix.** A view, a foreign table and a table with row security are not `Table.Stored`, so no rewrite copies their scans
([QRY3](QRY3-copied-domain.md)), and their statements run on the session's first connection. 

**Verdict: defined.** A backend's view has its own engine's result, and backends share no instant. A view's `now()` differs from `now()` in the query. Three attempts to set the server's time failed on PostgreSQL 18.6.
A function `now()` earlier in `search_path` changes a statement's own call, but not a view's, which is bound by OID. A transaction that
imports a snapshot keeps its own time, 1 s later. No setting changes the time. So views on two servers return two times, and
their rows do not show which values depend on them. Adopting the backend's time fails for views on two servers, and for the second query of a
client's transaction, whose `now()` must not change. Expanding the view's text needs grants on its tables, and misses `now()`
in functions and policies. A view that is created in Shunter has the query's time.

**Cost.** One query's statements on such relations of one backend run one after the other. Not measured.

**Test.** `QueryLoweringTest.readsABackendViewOnceAndAtOneTime`, `GeneratedViewQueryTest`, and `QueryLoweringTest.showsTheBackendsTimeInABackendView`.
