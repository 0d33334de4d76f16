# USER74: a view's reader saw its enum column without labels

**Found by.** Independent testing of clients, views and access control.

**Symptom.** `pandas.read_sql_table` of such a view failed for a user without a grant on the table, since `pg_enum` was empty.

**Cause.** `pg_enum` listed only the enums of the user's tables.

**Fix.** It lists those of the user's views too. Cost: a scan of `pg_enum` derives the columns of these views; not measured.

**Test.** `HiddenValuesTest.listsTheLabelsOfAViewsEnum`.
