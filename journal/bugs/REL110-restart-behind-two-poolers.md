# REL110: a restart behind two poolers is a conflict

**Found by.** Independent testing of failover, with two PgBouncer processes.

**Symptom.** `host` and `failover_hosts` named two poolers before one server. While the first was down, a restart of PostgreSQL failed all queries with "conflicting primaries" until that pooler returned.

**Cause.** The record had only the first address of a process. A new process on the same timeline at another address is not a successor.

**Fix.** The record has an entry for each address of a process, and a restart at any of them replaces all. An entry of a running process ends only if its address reaches another primary,
so planners that reach different addresses do not undo each other's commits. In a conflict, each entry ends by its own address: a pooler that was redirected to a standby does not show that the server became one.

**Tests.** `PostgresStandbyTest.acceptsARestartOfThePrimaryWhileOneOfItsAddressesIsDown` and `keepsAConflictWhileAnAddressMovesBetweenThePrimaries`.
