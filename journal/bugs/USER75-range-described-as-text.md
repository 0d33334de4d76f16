# USER75: SQLAlchemy cannot read a range column

**Found by.** Independent testing of clients, views and access control.

**Symptom.** `pandas.read_sql_table` over psycopg 3 fails with an `AttributeError` for a table with a `daterange`. A plain `SELECT` works.

**Cause.** The catalogs name the type, so SQLAlchemy expects a range object. The result describes it as `text`, so the driver returns a string.

**Verdict: fixed.** The catalogs list every opaque column as `text`, as results do. A tool may then compare the column as text, which gets 0A000 with the hint to cast.
The other option was the type's own OID in results: asyncpg and pgx would request a binary form that Shunter lacks.

**Tests.** `HiddenValuesTest.describesARangeAsTheCatalogsDo`, and with pandas `CatalogComparisonTest.givesSqlAlchemyTheSameDefinitions`.
