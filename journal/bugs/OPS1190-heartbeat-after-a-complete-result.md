# OPS1190: a heartbeat failed a query whose PostgreSQL result had arrived

**Found by.** Independent testing of the fix of [HIST506](HIST506-paused-planner-keeps-its-locks.md), before its release.

**Symptom.** A standby had sent all results of a query, and a recovery conflict ended the idle session while the planner computed. The query was repeated, and then failed with 40001.

**Cause.** A heartbeat counted as a part of the running pipeline. The reader went on past that pipeline's ReadyForQuery, and threw the server's final error.

**Fix.** The responses to heartbeats are read with the next pipeline. A heartbeat to an ended session resets the connection, so that pipeline's write fails; it then reports the server's unread error, which decides whether the query is repeated.

**Limits.** A query that still has a statement to send is repeated, as in c60665fa. Which of two statements gets the connection first varies between runs.
The reset also discards any part of a result that is still in the server's socket buffer. The query then fails or is repeated, as if the session had ended a moment earlier.

**Tests.** `PostgresSilentPlannerTest.returnsACompleteResultOfASessionThatEndsDuringAHeartbeat` and `reportsTheServersErrorAtTheNextStatement`.
`returnsAResultWhoseEndIsInTheSocketBufferOfAnEndedSession` is expected to fail; its proxy emulates the buffer and the reset.
