# DOC1: a fraction in an inferred bigint column was not found

**Found by.** Independent testing of MongoDB, Neo4j and inferred schemas.

**Symptom.** `price = 10.5 OR price = 11.5`, and a bind join with numeric keys, missed a stored 10.5. So did `price = 10.1`,
for a stored double.

**Cause.** The optimizer derived integer bounds and keys, which the connectors undid only in top-level conjuncts. MongoDB
also compares the decimal 10.1 with the double 10.1 exactly, and finds them different.

**Fix.** No integer bound or key is derived for a plan that reads MongoDB or Neo4j, and `IntegerBounds` is deleted. A MongoDB
comparison with a decimal also selects the nearest double, which widens the column. The binder also dropped
the cast in `price::bigint = 10`, which missed a stored 10.4. It keeps that cast, by way of numeric, and a comparison with a
constant searches an index from 9 to 11. An `IN` list or a join on such a cast uses no index.
Cost: Neo4j uses no index for an integer property that is compared
with a numeric; not measured.

**Test.** `MongoInferredFractionTest.findsAFractionInAnInferredIntegerColumn` and `MongoInferredCastTest.roundsAFractionThatACastToBigintSelects`,
`MongoChangingCollectionsTest.widensAColumnWhoseFractionIsNotExactlyTheDecimal`.
