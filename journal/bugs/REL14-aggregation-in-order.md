# REL14: a pushed GROUP BY merged all groups

**Found by** independent testing of the relational connectors.

**Symptom.** With `optimize_aggregation_in_order = 1` and a descending sort key, three groups became one.

**Cause.** A defect of ClickHouse 26.7.

**Fix.** Statements disable the setting. If the user may not, nothing is pushed.

**Cost.** Not measured.

**Test.** `ClickHousePruningTest.groupsByADescendingKey`.
