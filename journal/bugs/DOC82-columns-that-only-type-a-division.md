# DOC82: no search for fractions in a column that only gives a division its type

**Found by** independent testing of MongoDB and inferred schemas.

**Symptom.** `price / 2` was 3 instead of 3.5 until some query read the fraction, if the inferred column was the right input of `USING`, `INTERSECT`
or `EXCEPT`, the second argument of `nullif`, or a field of a subquery's row. 98c91eca has it too.

**Cause.** `DivisionOperands` followed values through the normalized plan. It stopped at rows, and the other columns contribute a type but no value.

**Fix.** It follows the bound plan, before normalization removes operands, including rows and both arguments of `nullif`. The binder records in `TypeDependencies`
what that plan does not show: both inputs of a `USING` or `NATURAL` column, and the right input of `INTERSECT` and `EXCEPT`. Divisions in unused columns need no search.

**Failed attempt.** Following `IS NOT DISTINCT FROM` in the normalized plan's semi and anti joins missed `SELECT 7 INTERSECT SELECT b`, and inputs that cannot be null.
That plan does not distinguish them from `ON a = b` or `IN`, and following all equalities would scan every joined collection.

**Cost.** These queries now scan the other column's table too, and get 0A000 if that takes over 5 s. Some searches are unnecessary: dividing one field of a row searches all of
its `bigint` fields, a `CASE` with the form of `nullif` searches both compared columns, and `t.a / 2` can search both inputs of `USING (a)` if the query also uses the merged `a`.
Analyzing a query that divides an integer column and has an inferred table prunes its plan once more; not measured.

**Tests.** `InferredColumnCheckTest.findsTheColumnsOfIntegerDivisions` and `findsAColumnThatOnlyGivesAnOperandItsType`; `MongoInferredFractionTest.searchesAColumnThatOnlyGivesAnOperandItsType`.
