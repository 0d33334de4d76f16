# USER14: `COPY` of a table included child tables and generated columns

**Found by.** Independent testing of clients, views and access control.

**Symptom.** An export of a parent and its child had the child's rows twice, and a generated column appeared
that PostgreSQL omits. `COPY BINARY t` and a `FORCE_QUOTE` name with a comma were refused.

**Cause.** The parser rewrote the table to `SELECT * FROM table`.

**Fix.** `CopyQueries` reads `ONLY` the table unless it is partitioned, and lists the columns that are not
generated. That text depends on the table's definition, so the statement is analyzed again after its
execution, and repeated if the text differs. Cost: discovery reads `attgenerated`.

**Test.** `PostgresSessionTest.copiesATableWithoutItsChildrenAndGeneratedColumns`.

**Follow-up.** A generated column in the column list gets 42P10, as in PostgreSQL
(`PostgresSessionTest.refusesAGeneratedColumnInTheListOfCopy`).
