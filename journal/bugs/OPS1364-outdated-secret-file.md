# OPS1364: an outdated secret file restored a password

**Found by.** Independent testing of the operator's tools.

**Symptom.** A password given as `${file:...}` was rotated on one planner and imported. The import of another planner's equal users file, beside the old secret, restored the old password.

**Cause.** An import compared only the time of the users file.

**Rejected fix.** One time, the latest of all files. A secret that an orchestrator has just mounted, or a named pipe, would let an outdated users file pass, and a users file that was copied later would hide an outdated secret.

**Fix.** The catalog stores a second time, that of the newest secret file of a password. A changed password is refused if its own secret file is older. An equal secret's time does not matter, and a rotation alone passes beside an older users file. An outdated secret that is saved or mounted later counts as intended. Environment variables and pipes have no time, and secret files of other values than passwords count with the time of the users file.

**Cost.** One more key in `import_times` and one more optional field in the request, which earlier releases ignore.

**Test.** `OutdatedSecretFileTest`.
