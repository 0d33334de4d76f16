# USER75: SQLAlchemy cannot read a range column (open)

**Found by.** Independent testing of clients, views and access control.

**Symptom.** `pandas.read_sql_table` over psycopg 3 fails with an `AttributeError` for a table with a `daterange`. A plain `SELECT` works.

**Cause.** The catalogs name the type, so SQLAlchemy expects a range object. The result describes it as `text`, so the driver returns a string.

**Why it is open.** Both sides are documented behaviour of the last release: "Results describe opaque types as `text`. The catalogs and `pg_typeof` show their names."
A fix must change one of them, so none was implemented. `pandas.read_sql_query` reads the table.
With the type's own OID in results, psycopg programs would get range objects instead of strings, and asyncpg and pgx would request a binary form that Shunter lacks.
Listing it as `text` in the catalogs would break a documented behaviour, and make tools compare the column as text, which is refused.

**Test**, expected to fail: `HiddenValuesTest.describesARangeAsTheCatalogsDo`.
