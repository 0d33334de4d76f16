# ADM97: a configuration that was replaced during its first load was not applied

**Found by** independent testing of reloads.

**Symptom.** A file with a new `exclude` was renamed into place 0.3 s after a starting planner had read the old one. The table stayed served until `pg_reload_conf()`.

**Cause.** The watcher recorded the file's state after the load.

**Fix.** It does so before, as for the users file. That loaded a configuration with secret files twice, until the fix of [ADM101](ADM101-secret-in-a-named-pipe.md).

**Test.** `BackendReloadTest.appliesAConfigurationThatChangedDuringItsFirstLoad`.
