# HIST52: a Neo4j query got an error that no committed state causes (open)

**Found by** independent testing of the Neo4j connector.

**Symptom.** In one run with 100 clients, a writer and a restart of the server, 34 queries got 22012. It was not repeated.

**Cause**, from reading the code. Not established. The verification after a data error may itself fail under overload, so that the unverified error is reported.

No fix was attempted, and no test shows it.
