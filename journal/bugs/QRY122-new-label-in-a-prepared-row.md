# QRY122: a new enum label fails a prepared query of rows (fixed)

**Found by** adding labels between executions of statements that psycopg had prepared.

**Symptom.** A statement that returned a record with an enum field got 0A000, "cached plan must not change result type".

**Cause.** The comparison of result types ignored changed labels only in enums and arrays.

**Fix.** It ignores them in records too.

**Test.** `PostgresSessionTest.keepsAPreparedQueryOfRowsWhenTheirEnumGetsALabel`.
