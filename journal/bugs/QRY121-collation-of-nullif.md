# QRY121: `nullif` ignores the collation of its second argument (fixed)

**Found by** 1,500 random expressions over columns with different collations, compared with PostgreSQL 18.

**Symptom.** The result had the first argument's collation, so case functions on it could differ from PostgreSQL's, and conflicts were missed or had another SQLSTATE.

**Cause.** `nullif` is bound as a `CASE`, whose conditions do not contribute a collation.

**Fix.** Its NULL branch carries the second argument's collation.

**Test.** `QueryLoweringTest.derivesTheCollationOfNullifFromBothArguments`.
