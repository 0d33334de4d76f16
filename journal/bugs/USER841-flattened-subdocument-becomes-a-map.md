# USER841: `*` and whole rows omitted fields of a flattened subdocument

**Found by.** Independent testing of the fix of [LIM13](LIM13-field-of-the-second-run.md). 95c7bc85 has it too.

**Symptom.** The sample had flattened `m`. For a document whose `m` has a dotted name, or more than 64 names in all, `SELECT *` and `to_jsonb` lacked its new fields.

**Cause.** Those fields cannot become columns, and `m` got none because it has flattened ones.

**Fix.** A read of all columns that meets such fields adds the `jsonb` column of their subdocument, beside the flattened ones. Cost: `*` then returns the flattened fields twice.

**Top-level fields.** `*` also omitted those beyond 64 names with a dot or a leading `$`, and beyond 1,600 columns. A read of all columns now adds up to 800 such names,
which leaves half of the columns to ordinary fields ([DOC41](DOC41-dotted-keys.md)). If its documents need more, it adds none of them and gets 54011.
So does one that meets a field beyond 1,600 columns, which no PostgreSQL table can have.

**Cost.** `SELECT *` of such documents is refused, where it returned some of their fields. Queries that name their columns are unchanged.

**Limit.** A top-level name that is empty or has over 1,000 characters is still omitted, since no column can have it.

**Tests.** `MongoInferredRareFieldTest.returnsTheFieldsOfAFlattenedSubdocumentThatBecomesAMap`, `returnsTopLevelFieldsUpToTheColumnLimits` and `refusesAllColumnsOfARowBeyondTheColumnLimits`.
