# REL5: a SummingMergeTree lost a row with a MATERIALIZED sum

**Found by** independent testing of the relational connectors.

**Symptom.** `count(*)` was 1, while `SELECT *` returned 2 rows.

**Cause.** `ignore(*)` forces all columns into FINAL, but the asterisk omits MATERIALIZED ones.

**Fix.** The scan also names every column with a default expression. A Merge table, Distributed table or materialized view that declares only some summed columns
still drops a row whose declared sums are zero, under every plan, as ClickHouse does.

**Cost.** Not measured.

**Test.** `ClickHousePruningTest.keepsARowWhoseMaterializedSumIsNotZero`.
