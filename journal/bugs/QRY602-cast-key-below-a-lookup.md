# QRY602: a join on a cast is a cross product if a lookup uses both tables

**Found by.** Independent testing of the fixes of queries. 95c7bc85 has it too.

**Symptom.** `orders o JOIN events e ON e.reference::int = o.id LEFT JOIN rates r ON r.origin = o.region AND r.destination = e.region` ran into an 8 s timeout with 100,000 rows per side. PostgreSQL takes 0.15 s.

**Cause.** An equality that can fail becomes a join key only if nothing else connects its relations. `FilterPushdown.connectRelations` counts the lookup's equalities as a connection.

**Fix.** `FallibleJoinKeys` adds a plan form in which such an equality is a key, and the planner chooses by cost. The key sees rows that the other joins would remove.
After a failure, [the template loses that form](USER871-failing-key-in-every-execution.md). The form comes last, because a further normalization lifts the key again; the first attempt missed that.

**Cost.** One more form to plan. After an error the query runs again in the quadratic form. A query with side effects or a view's barrier has only that form.

**Tests.** `PlanRetryTest.joinsOnACastBesideUnselectiveEqualities` and `castsNoKeyThatALookupRemoves`.
