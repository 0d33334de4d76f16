# A reload must not break what works

## Problem

A typo in a backend's port or user is valid YAML. `pg_reload_conf()` returned true, and the working
backend was replaced by one that failed every query.

## Options

| Option | Verdict |
|---|---|
| Require the replacement's discovery to succeed | Misses a user who can list tables but not query them, and a wrong prefix with no tables |
| Require a query to succeed | Would block the repair of a backend that is down either way |
| Reject only if a one-row query fails on the replacement and succeeds on the current connector | Chosen. Views are compared in the same way, by analysis |

The whole file is rejected, as for a syntax error. Unlike a syntax error, the cause can go away without
an edit: a new password may reach the file before the backend. So the reload is repeated every 15 s. A
candidate whose first discovery is still running is kept for that repeat; otherwise a backend with a
slow discovery could never be changed. A failed one is closed, since its health checks would try a wrong
password twice a second.

Since [ADM35](bugs/ADM35-half-written-file.md) the operator repeats the reload, since an unrequested read can meet a partial file.
