# REL6: concurrent filters on a case-insensitive column failed

**Found by** independent testing of the relational connectors.

**Symptom.** With 32 clients, most look-ups got 0A000.

**Cause.** Shunter evaluates each look-up's filter on the rows of a merged statement, and lacks the column's collation.

**Fix.** A fragment that reads such a column shares only equal statements.

**Cost.** Such look-ups are not merged. Not measured.

**Test.** `StatementShapeTest`.
