# QRY82: a correlated subquery got the field names of another row

**Found by** independent testing of the SQL fixes.

**Symptom.** Over a `UNION ALL` of whole rows with equal values and different field names, `to_json` in a subquery gave both the same names.

**Cause.** A domain join tells equal values apart by their text, and the memo of an apply by equality. Neither includes the field names.

**Fix.** Such a subquery runs for each row, without the memo. Cost: one run for each outer row; not measured.

**Test.** `QueryLoweringTest.correlatesEqualRowsWithDifferentFieldNames`.
