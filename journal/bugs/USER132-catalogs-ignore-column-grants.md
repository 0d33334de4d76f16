# USER132: the catalogs show enum labels and columns without a grant (fixed)

**Found by** searching every catalog table, as a user with column grants, for marked names and values.

**Symptom.** `pg_enum` listed the labels of a column that the user could not read. `information_schema.columns`, `element_types` and `key_column_usage`
listed such columns, unlike PostgreSQL's, so a tool that selects the listed columns got 42501.

**Fix.** These tables check the column's grant. `pg_attribute` lists all columns, as in PostgreSQL.

**Test.** `CatalogComparisonTest.hidesTheDetailsOfColumnsWithoutAGrant`.
