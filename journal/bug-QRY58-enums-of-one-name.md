# QRY58: a qualified enum name meant another backend's enum

**Found by** independent testing of SQL answers, with pandas and SQLAlchemy.

**Symptom.** With `sales.status` and `billing.status`, a cast to one sorted in the order of the other, or refused its labels. pandas could not read one of the tables.

**Cause.** The look-up ignored the qualifier, and the catalogs listed both types in `pg_catalog` under one name.

**Fix.** A qualifier that names a backend with such an enum decides. An unqualified name prefers the statement's tables, and then the search path.
The catalogs list an enum whose name is ambiguous in its backend's schema, and qualify it. A cast's column is named without the qualifier. Cost: not measured.

**Open.** An enum that has the name of a built-in type is reflected as that type. Two enums with one name and one first label share an OID.

**Test.** `QueryLoweringTest.distinguishesEnumsOfOneName`; `distinguishesEnumsOfOneNameAndFirstLabel` is expected to fail.
