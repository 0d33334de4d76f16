# REL16: a burst behind PgBouncer stalled, failed, or caused a failover

**Found by.** Independent testing of the relational connectors.

**Symptom.** With PgBouncer's defaults and 60 clients, queries waited 30 s and got HV00N. With `failover_hosts`, the
planner moved to a lagging standby.

**Cause.** In session mode, idle connections kept all server connections while new ones waited in the pooler's queue.
One failed health check caused a failover, although queries were answered.

**Fix.** A connection that waits for the pooler closes the idle ones, and a connection to a pooler expires after 1 s, so
other planners get their turn. The pooler's limit of clients counts as 53300. A host that answers queries during a
failed check stays. The original case then gave 16,877 answers and no error. Cost: one login per connection and second,
also in transaction mode; not measured.

**Test.** `PostgresPoolerTest.sharesTheServerConnectionsInSessionMode`,
`FailoverConnectorTest.keepsAHostThatAnswersQueries`.
