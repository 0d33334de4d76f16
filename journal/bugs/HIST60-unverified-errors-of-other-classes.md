# HIST60: rows of several states caused errors outside SQLSTATE class 22

**Found by** independent testing of the fix of HIST52.

**Symptom.** Beside a writer on a standalone MongoDB, about half of the queries got 54000 from `repeat` or 42704 from `current_setting`, for arguments that no state of the database produces.

**Cause.** `PlanRun` verified the snapshots only after class 22 and 21000.

**Fix.** It also verifies them after the classes 0A, 3F, 42 except 42501, and 54 (`SqlState.canDependOnRows`). A rerun of the case gave only correct rows and 40001.
Cancellations, timeouts, exhausted resources and backend failures are still reported at once, even if rows of several states caused the work that reached a timeout or the memory limit.

**Cost.** A real error of these classes waits for the verification, and becomes 40001, 53000 or HV00N if that fails. Not measured.

**Tests.** `BackendTest.verifiesOtherErrorsThatRowValuesCause` and `reportsCancellationsAndRefusalsWithoutAVerification`.

The open HIST60 of the known issues is another bug with the same id: [slow templates fill a pool](REV1-slow-template-fills-the-pool.md).
