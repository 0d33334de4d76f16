# ADM42: `sandbox down` in a copy stopped the original

**Found by** independent testing of the operator's tools.

**Symptom.** It also moved the original's PostgreSQL data into the copy, if that data lay behind a symbolic link.

**Cause.** Only `up` checked the recorded directory. The other commands used the copied process ids and links.

**Fix.** Every command refuses a copy whose original exists. A sandbox that was moved can still be stopped. No cost.

**Test.** `SandboxCommandTest.neitherResumesACopyNorDeletesAForeignFile`.
