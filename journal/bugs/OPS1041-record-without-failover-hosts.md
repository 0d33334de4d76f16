# OPS1041: the record of a backend without `failover_hosts` could not be reset

**Found by.** Independent testing of the operator's tools.

**Symptom.** The key was removed for a move to a new PostgreSQL system. A reload that added it again failed with a conflict of primaries, and the advised `reset_primary` failed with 42704.

**Cause.** The record outlasts the key, but only a connector with the key could reset it, and the reload refused that connector.

**Fix.** `reset_primary` deletes the record of such a backend. An automatic deletion was rejected: during a rolling reload, other planners still rely on the record. Cost: none.

**Test.** `ObsoletePrimaryTest`.
