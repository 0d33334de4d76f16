# KA31: to_char of numbers beyond their type differed from PostgreSQL's

**Found by.** Differential testing against PostgreSQL during development; it was on record as a known difference.

**Symptom.** `to_char(2000000000, '9999999999V99')` wraps around in PostgreSQL. For a float with fewer digits than the template,
its output ends at the first missing digit.

**Cause.** Both had been left out as faults of PostgreSQL. But `to_char` is pushed, so the answer depended on the plan.

**Fix.** `NumberTemplateWriter` does the same.

**Cost.** None.

**Test.** `QueryLoweringTest.formatsNumbersThatExceedTheirTypes`.
