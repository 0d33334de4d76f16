# QRY58, QRY83: a qualified enum name meant another backend's enum

**Found by** independent testing of SQL answers, with pandas and SQLAlchemy.

**Symptom.** With `sales.status` and `billing.status`, a cast to one sorted in the order of the other, or refused its labels. pandas could not read one of the tables.

**Cause.** The look-up ignored the qualifier, and the catalogs listed both types in `pg_catalog` under one name.

**Fix.** A qualifier that names a backend with such an enum decides, also after a database name. Otherwise the search path decides, and then the statement's tables.
The catalogs list an enum in its backend's schema if another enum or a built-in type has its name, and qualify it unless the search path finds it.
The first fix had preferred the statement's tables and always qualified the name, which independent testing of that fix found (QRY83).
Of the enums with one name and one first label, all but one get an OID from all their labels in the catalogs (`Catalog.getTypeOid`). A result column has that OID too. Cost: not measured.

**Open.** An array, a record field or a parameter of such an enum still has the shared OID on the wire. Its values are right.
The binary forms hold the OID, and their codec has no catalog. The catalogs' OID also changes with each new label, which would invalidate a prepared array parameter.

**Tests.** In `QueryLoweringTest`: `distinguishesEnumsOfOneName`, `distinguishesEnumsOfOneNameAndFirstLabel`, `qualifiesAnEnumWithTheNameOfABuiltInType`, `resolvesAnEnumByTheSearchPath` and `describesEnumsOfOneNameAndFirstLabel`; `describesArraysOfEnumsOfOneNameAndFirstLabel` is expected to fail.
