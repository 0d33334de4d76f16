# USER841: `*` and whole rows omitted fields of a flattened subdocument

**Found by.** Independent testing of the fix of [LIM13](LIM13-field-of-the-second-run.md). 95c7bc85 has it too.

**Symptom.** The sample had flattened `m`. For a document whose `m` has a dotted name, or more than 64 names in all, `SELECT *` and `to_jsonb` lacked its new fields.

**Cause.** Those fields cannot become columns, and `m` got none because it has flattened ones.

**Fix.** A read of all columns that meets such fields adds the `jsonb` column of their subdocument, beside the flattened ones. Cost: `*` then returns the flattened fields twice.

**Open.** `*` still omits top-level fields beyond 1,600 columns, and beyond 64 names with a dot or a leading `$`.

**Test.** `MongoInferredRareFieldTest.returnsTheFieldsOfAFlattenedSubdocumentThatBecomesAMap`. `returnsTopLevelFieldsBeyondTheColumnLimits` is an expected failure.
