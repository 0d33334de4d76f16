# DOC40: beside an inferred table, `x::bigint` did not match `x` in GROUP BY and DISTINCT

**Found by.** Independent testing of the fix of DOC1.

**Symptom.** `SELECT k FROM events GROUP BY k::bigint` got 42803, and `SELECT DISTINCT k ... ORDER BY k::bigint` got 42P10.

**Cause.** PostgreSQL omits a cast to the operand's own type. The binder keeps one to bigint once it has met an inferred table,
because it must round a hidden fraction. Two spellings, or one bound before and after that table, then differed.

**Fix.** `RoundingCasts` owns that form. `ExpressionMatcher` ignores it, a grouping key loses it, and an expression over the
groups keeps it around the key, so that `HAVING k::bigint = 10` still finds 10.4. Cost: beside an inferred table, a written
`k::numeric::bigint` has the same form and the same value, and also matches `k`, which PostgreSQL refuses.

**Test.** `MongoInferredCastTest.matchesARedundantCastWithItsOperand` and `roundsAFractionThatACastToBigintSelects`.
