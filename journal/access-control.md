# Users, grants and the configuration files

## Where users live

Superseded by [replicated-accounts](replicated-accounts.md).

Users could be replicated through the cluster's log and managed with SQL, or kept in a file on each
planner. The file was chosen: it works before a cluster exists and while it has no majority, it fits
the tools that already distribute the configuration and TLS keys, and it keeps credentials out of
the data directory. The cost is that planners can briefly disagree while a change is copied.

Planners poll both files, and reload once a changed file has been stable for one interval, because a
half-written YAML file is often valid and would drop backends or users. The two files are applied
independently: a typo in the configuration must not block a revocation.

## Where grants are checked

Templates and plans are cached across users, so a check in the binder would be skipped on every cache
hit. Each template lists the relations that its text names, and the session checks that list at every
execution against its user's current grants: one or two set lookups per relation.

## The audit log is off by default

Superseded by [query-history](query-history.md) as to literal values on disk.

It is the only place where literal values reach a planner's disk, and at 1,200 statements/s with lines
of about 500 bytes it would grow by some 50 GB a day (an estimate). Deleting old audit records silently
seemed worse than not writing them, so it is opt-in and never pruned.

## Binding YAML

Jackson stops at the first unknown key. The file is therefore read as SnakeYAML's node tree and bound
to records by a small binder that collects every problem with its line, and lets the target type
decide, so that the password `0123` or `no` stays text. SnakeYAML's own messages quote the offending
line, which may be a secret; only its problem and position are used.

Of 57 variants of the two files as editors save or people mistype them (byte order marks, CRLF,
tabs, pasted fences), 46 gave the same result and 11 were rejected; none was misread. In two
rejections the message did not name the cause, a no-break space; it does now.

## Sessions across planners

Behind a load balancer, a cancel request reaches any planner. Encoding the planner in the process ID
would route it directly, but needs stable member numbers and does not help Superset, which cancels
with `pg_terminate_backend(pid) FROM pg_stat_activity` on a new connection. So both are broadcast, and
process IDs are random. Each planner filters by user before it answers.
