# ADM131: a recovering planner shows its peers' queries without a password

**Found by** independent testing of accounts, before any release had replicated accounts.

**Symptom.** In a cluster of three with accounts, one planner was paused, and another started with an empty data directory and without `security.users_file`.
Its console answered `/api/queries` from loopback without a password, with the texts of the third planner's queries. With its disk kept, it answered 503.

**Cause.** `ConsoleAccess` ran the version barrier only if the planner already knew of users. A planner that has not caught up knows none, but can call its peers.

**Verdict:** fixed. Every request for query data runs the barrier, as a SQL sign-in does. So a cluster without users also answers those requests with 503 while it has no majority.
`/metrics` and the list of nodes hold no users' data, and stay open on loopback until such a planner has caught up.
Test: `ConsoleClusterTest.showsNoQueriesWithoutAMajorityOrAUsersFile`.
