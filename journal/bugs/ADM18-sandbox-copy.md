# ADM18: a copied sandbox wrote to its original, and a replacement deleted foreign files

**Found by.** Independent testing of the operator's tools.

**Symptom.** A view that was dropped in a copy was gone from the original. `up` with another scale deleted a user's file
in `data`.

**Cause.** The servers' configuration files hold absolute paths, and `data` was deleted as a whole.

**Fix.** `sandbox.json` records its directory, and `up` refuses to resume elsewhere. A sandbox of an earlier release
gets the record at its next start, so an earlier copy of it is not detected. A replacement is refused while `data` or
`added` has a file of no table. Cost: earlier releases cannot read the new `sandbox.json`.

**Test.** `SandboxCommandTest.neitherResumesACopyNorDeletesAForeignFile`.
