# QRY58, QRY83: a qualified enum name meant another backend's enum

**Found by** independent testing of SQL answers, with pandas and SQLAlchemy.

**Symptom.** With `sales.status` and `billing.status`, a cast to one sorted in the order of the other, or refused its labels. pandas could not read one of the tables.

**Cause.** The look-up ignored the qualifier, and the catalogs listed both types in `pg_catalog` under one name.

**Fix.** A qualifier that names a backend with such an enum decides, also after a database name. Otherwise the search path decides, and then the statement's tables.
The catalogs list an enum in its backend's schema if another enum or a built-in type has its name, and qualify it unless the search path finds it.
The first fix had preferred the statement's tables and always qualified the name, which independent testing of that fix found (QRY83).
Of the enums with one name and one first label, all but one get an OID from all their labels in the catalogs (`Catalog.getTypeOid`). Cost: not measured.

**Open.** A result column of such an enum still has the shared OID on the wire, where no catalog is available. Its values are right.
If two backends have equal enums and `ALTER TYPE ... ADD VALUE` changes one, a prepared statement that returns it gets 0A000, as in 98c91eca. asyncpg and pgJDBC were not affected; psycopg was.

**Failed attempt.** c97c8a4d gave a result column the catalogs' OID, which changes when either enum gets a label. After `ADD VALUE` on one enum,
an open psycopg connection with `register_enum` returned `'new'`, or `b'new'` in binary format, instead of the Python enum member for the other, unchanged enum.
A user with a grant on only that enum's table was affected too. 98c91eca and 6e2b0bf2 returned the member, so the change was reverted.
A fix needs an identity of the type that does not depend on its labels.

**Tests.** In `QueryLoweringTest`: `distinguishesEnumsOfOneName`, `distinguishesEnumsOfOneNameAndFirstLabel`, `qualifiesAnEnumWithTheNameOfABuiltInType` and `resolvesAnEnumByTheSearchPath`; `describesEnumsOfOneNameAndFirstLabel` is expected to fail.
