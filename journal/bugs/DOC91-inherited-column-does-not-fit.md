# DOC91: a replacement inherited a column that its documents do not fit

**Found by** independent testing of the MongoDB fixes.

**Symptom.** After `$out` made `address` a string in some documents, `SELECT *` got HV004 for `address_city`. A regression of DOC85's fix.

**Cause.** The inheritance of named columns also added the children of a named subdocument, which the new sample had rejected.

**Fix.** That inheritance is deleted. Cost: after a replacement is discovered, such a column is missing until a query or a view names it, which takes a search.

**Test.** `MongoInferredReplacementTest.dropsAFlattenedColumnThatAReplacementDoesNotFit`.
