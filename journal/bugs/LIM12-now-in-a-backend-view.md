# LIM12: `now()` differs between a query and a backend's view

**Found by.** Independent testing of the documented caveats.

**Symptom.** For a PostgreSQL view with `coalesce(left_at, now()) AS ended_at`, `ended_at <= now()` counts 1 row instead of 3.

**Cause.** The query's time is the planner's. The view's is that of the backend's transaction, which starts later.

**Open.** PostgreSQL's transaction time cannot be set ([QRY4](QRY4-view-read-twice.md) has three attempts), so the query would have to adopt it. None of these was built:

| Option | Problem |
|---|---|
| Open the backend's transaction before the constants are bound | A fallback, retry or experiment has another transaction, and so another time |
| Read `now()` as a subquery in that backend | `created_at > now() - interval` is then no constant filter for any backend |
| Either, with views on two servers, or after the first query of a client's transaction | Impossible: there are two times |
| Refuse a query that calls `now()` and reads such a view | Also refuses `ended_at > now() - interval '1 day'`, and a catalog does not show `now()` inside functions |

**No exact answer exists in general.** Two queries of one client's transaction must have the same `now()`. Each must also see the commits that precede it, and a transaction holds nothing in a backend between queries.
So they run in two backend transactions, whose times differ, and the query's time can equal at most one of them. The same holds for views on two servers in one query.
A view's rows do not show which values, or which omitted rows, depend on that time, so Shunter cannot correct them. For one query outside a transaction, the first option is possible, but was not built.

**Test.** `PostgresSessionTest.usesOneTransactionTimeInAQueryAndInABackendView` is an expected failure.
