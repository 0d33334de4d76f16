# USER15 = ADM10: a revocation waited for a reload of the configuration

**Found by.** Independent testing of access control, and of the operator's tools.

**Symptom.** While a changed backend did not respond, a removed user kept reading for 9 to 11 s. A frozen LDAP
server caused 6 s.

**Cause.** `LiveConfiguration` loaded both files and the LDAP groups on one thread under one lock.

**Fix.** The users file and the configuration each have a `FileWatcher` with its own thread and lock, and the
groups have a third thread. A series of atomic replacements of a file does not postpone its load. Cost: two
more threads.

**Test.** `ReloadTest.appliesTheUsersFileWhileAConfigurationReloadIsBlocked`.
