# KA43: the disclosures that the manual admits

**Found by.** A review of the documented limits.

**Symptom.** Errors tell a missing name from a forbidden one, every user reads `/metrics`, the query history stores
parameters, and without a users file every local client is an administrator.

**Cause.** Each is a documented default.

**Fix.** `/metrics` shows the use of backends only with the grant `shunter.backends`. The others stay, because none
gives a user of the file rows or access: names are public in PostgreSQL too; the history is readable only by the
planner's operating system user, its author and administrators; and a planner without a users file refuses to listen
beyond loopback.

**Test.** `HiddenRowsTest.showsTheMetricsOfStatementsOnlyWithAGrant`, and `DocumentedDefaultsTest` for the others.
