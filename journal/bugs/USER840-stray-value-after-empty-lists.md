# USER840: one stray Neo4j value changed a column of lists permanently

**Found by.** Independent testing of the fix of [LIM13](LIM13-property-of-empty-lists.md), which caused it. No release has it.

**Symptom.** A property was discovered with empty lists, and 3,000 nodes then got lists of text. One scalar made the column `text`, and all other rows gave HV004, also after its repair.

**Cause.** A list of text fits the provisional type, so no read had replaced that type. The first value that did not fit decided alone.

**Fix.** The provisional type widens only to an array, and after a sample of the non-empty values. Cost: that sample, once; a property that later holds only scalars needs a declaration.

**Test.** `Neo4jInferenceTest.keepsAListOfTextAfterOneStrayValue`.
