# KA32: untyped arguments resolved where PostgreSQL finds them ambiguous

**Found by.** Differential testing against PostgreSQL during development; it was on record as a known difference.

**Symptom.** `age('2020-01-01')`, `trunc('1.5')` and `'{}' ?| '{a}'` had a result; PostgreSQL raises 42725.

**Cause.** PostgreSQL also has overloads for types that Shunter lacks, such as `xid` and `macaddr`.

**Fix.** The three calls raise 42725. `pg_typeof` and `&&` already agreed. `ValueSemanticsTest` no longer exempts these calls.

**Cost.** Such a call needs a cast, as in PostgreSQL.

**Test.** `QueryLoweringTest.rejectsUntypedArgumentsThatAreAmbiguousInPostgres`.
