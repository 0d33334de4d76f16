# HIST1000: a blocked standard error stopped a planner

**Found by.** Independent testing of the cluster under disk faults.

**Symptom.** With its log on a hung disk, or with a stalled reader, a planner hung beyond `statement_timeout`, and gave no HV00N for a frozen backend.

**Cause.** Each thread wrote its own log entries, including the cluster's only protocol thread and that of the health checks.

**Fix.** `shunter server` logs through Logback's `AsyncAppender`, which never blocks. The queue is written before the process exits or prints the error of a failed start. The other commands still write directly.

**Cost.** A full queue drops entries, and SIGKILL or an exhausted heap loses those that wait. An entry can appear just after the answer to its statement.

**Test.** `BlockedLogTest`.
