# QRY602: a join on a cast is a cross product if a lookup uses both tables (open)

**Found by.** Independent testing of the fixes of queries. 95c7bc85 has it too.

**Symptom.** `orders o JOIN events e ON e.reference::int = o.id LEFT JOIN rates r ON r.origin = o.region AND r.destination = e.region` ran into an 8 s timeout with 100,000 rows per side. PostgreSQL takes 0.15 s.

**Cause.** An equality that can fail becomes a join key only if nothing else connects its relations. `FilterPushdown.connectRelations` counts the lookup's equalities as a connection.

**Failed attempt.** A further plan form made such an equality a key, and the planner chose by cost. The form had to come last, because a further normalization lifts the key again.
Its key sees rows that the other joins would remove, which caused [USER871](USER871-failing-key-in-every-execution.md), [QRY924 and QRY926](QRY924-QRY926-fallible-join-keys.md), so it was deleted.
A fix must recognize every error of that key, of any class and in any operator or backend.

**Tests.** `PlanRetryTest.joinsOnACastBesideUnselectiveEqualities` and `joinsOnACastInAQueryWithASideEffect` are expected failures. `castsNoKeyThatALookupRemoves` guards a later fix.
