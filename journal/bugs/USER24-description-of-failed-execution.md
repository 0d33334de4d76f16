# USER24: a prepared statement changed its result type silently after a failed first execution

**Found by.** Independent testing of the session fixes.

**Symptom.** The first execution of a named statement timed out behind `ALTER COLUMN ... TYPE`. pgJDBC then read the
bits of a double as a `bigint`, at every later execution.

**Cause.** The fix of USER13 sent the expected columns before an error, but did not record them as published. The
client kept that description, and the statement accepted any other result type.

**Fix.** The columns that precede an error are published, so a later change gets 0A000. A Bind with one format code per
column is described at once, because it depends on the expected columns; that part has no test of its own. Cost: none.

**Test.** `StaleCatalogTest.keepsTheColumnsThatAFailedExecutionDescribed`.
