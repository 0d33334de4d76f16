# QRY58, QRY83: a qualified enum name meant another backend's enum

**Found by** independent testing of SQL answers, with pandas and SQLAlchemy.

**Symptom.** With `sales.status` and `billing.status`, a cast to one sorted in the order of the other, or refused its labels. pandas could not read one of the tables.

**Cause.** The look-up ignored the qualifier, and the catalogs listed both types in `pg_catalog` under one name.

**Fix.** A qualifier that names a backend with such an enum decides, also after a database name. Otherwise the search path decides, and then the statement's tables.
The catalogs list an enum in its backend's schema if another enum or a built-in type has its name, and qualify it unless the search path finds it.
The first fix had preferred the statement's tables and always qualified the name, which independent testing of that fix found (QRY83).

**Verdict: fixed.** The OID was a hash of the name and the first label, so two enums could share it. It is now a hash of the backend, schema and name;
in ClickHouse, of the backend, table and column. The origin is not part of the type's equality: otherwise joins and unions of equal enums
in two backends, which work in 38670cd3, would need casts. The hash has 60 million values, so two of 1,000 enums collide with a probability of 0.8%.

**Failed attempt.** c97c8a4d gave a result column the catalogs' OID, which changes when either enum gets a label. After `ADD VALUE` on one enum,
an open psycopg connection with `register_enum` returned `'new'`, or `b'new'` in binary format, instead of the Python enum member for the other, unchanged enum.
A user with a grant on only that enum's table was affected too. 98c91eca and 6e2b0bf2 returned the member, so the change was reverted.

**Tests.** In `QueryLoweringTest`: `distinguishesEnumsOfOneName`, `distinguishesEnumsOfOneNameAndFirstLabel`, `qualifiesAnEnumWithTheNameOfABuiltInType` and `resolvesAnEnumByTheSearchPath`; `describesEnumsOfOneNameAndFirstLabel`, and `CatalogComparisonTest.describesRowsAndEnumsWithTheirCatalogTypes`.
