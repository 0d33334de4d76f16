# DOC82: no search for fractions in a column that only gives a division its type (partly open)

**Found by** independent testing of MongoDB and inferred schemas.

**Symptom.** `price / 2` was 3 instead of 3.5 until some query read the fraction, if the inferred column was the right input of `USING`, `INTERSECT`
or `EXCEPT`, the second argument of `nullif`, or a field of a subquery's row. 98c91eca has it too.

**Cause.** `DivisionOperands` follows values through the normalized plan. It stopped at rows, and the other columns contribute a type but no value.

**Fix.** It follows rows, and both arguments of a `nullif` of type `bigint`. Cost: dividing one field of a row searches all of its `bigint` fields,
and a `CASE` with the form of `nullif` searches both compared columns.

**Open.** `USING`, `NATURAL`, `INTERSECT`, `EXCEPT`, and a `nullif` whose first argument is a narrower integer. No fix was built.
The plan does not distinguish these joins from `ON a = b`; following all equalities would scan every joined collection, and refuse valid queries of large ones with 0A000.
An exact fix needs the binder to record which columns give each division its type.

**Tests.** `InferredColumnCheckTest.findsTheColumnsOfIntegerDivisions`; `findsAColumnThatOnlyGivesAnOperandItsType` is expected to fail.
