# ADM23: rotated audit files reused their names

**Found by.** Independent testing of the operator's tools.

**Symptom.** After a rotated file was archived, the next rotation of that day had the same name, and the
archiver overwrote the first.

**Cause.** The name had the first index whose file did not exist.

**Fix.** The name has the date and time of the file's last line. Cost: the suffix has six digits.

**Test.** `OperationsTest.rotatesTheAuditLogOfAnEarlierDay`.
