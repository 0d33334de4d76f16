# ADM24: a changed `authority_file` was ignored

**Found by.** Independent testing of the operator's tools.

**Symptom.** After a correct rotation of a backend's authority, its queries failed with "PKIX path building failed"
until a restart.

**Cause.** The file was not watched, and a reload compared only its path.

**Fix.** `RecordBinder` records every `authority_file` key of any connector and of LDAP. The files are watched, and a
backend whose file has another content is replaced. Cost: not measured.

**Test.** `ReloadTest.replacesABackendWhoseAuthorityFileChanges`.
