# QRY84: a plan for `EXCEPT` could take minutes

**Found by** independent testing of the SQL fixes, under load.

**Symptom.** `EXCEPT` over nullable text of two PostgreSQL backends, with 200,000 and 150,000 rows, had no answer after 104 s instead of 1 s.

**Cause.** A plan sent one table to the other backend and joined with `IS NOT DISTINCT FROM`.
PostgreSQL cannot hash that, and the planner costs it as an equality.

**Fix.** PostgreSQL gets `ARRAY[a] = ARRAY[b]`, which it hashes, and in which NULLs are equal. Six forced plans for `EXCEPT` and `INTERSECT`
over tables of those sizes had reached a timeout of 15 s, and now took 0.3 to 1.4 s, in one run each.

**Cost.** Two arrays per comparison, also outside a join; not measured. Booleans, enums, arrays and other types outside
`PostgresDialect.HASHED_ELEMENT_KINDS` keep the old form, so a join on only such keys is still a nested loop.

**Tests.** `QueryLoweringTest.sendsANullSafeJoinInAHashableForm` and `comparesNullSafeKeysOfEachType`;
`avoidsANestedLoopForANullSafeJoinOfArrays` is expected to fail.

**Verdict.** Fixed. `JoinTranslator` refuses a join whose only keys are null-safe ones that the dialect cannot hash, so Shunter hashes them.
The cost is the transfer of both inputs, also for small tables; not measured. Test: `QueryLoweringTest.pushesANullSafeJoinOnlyIfAKeyCanBeHashed`.
