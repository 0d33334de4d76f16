# DOC93: a statement searched only the first table that lacks a column

**Found by** independent testing of the MongoDB fixes.

**Symptom.** A union of `SELECT address` over four collections got 42703 three times. 98c91eca has it too.

**Cause.** `SessionAnalysis` stopped retrying when an error message repeated, and this message does not name the table.

**Fix.** It also compares the candidate tables. Cost: one search and one discovery per table.

**Test.** `MongoInferredRareFieldTest.searchesEachTableThatLacksAColumnOfOneName`.
