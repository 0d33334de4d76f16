# HIST2: silently dropped connections blocked queries until their timeout

**Found by.** Independent testing of query histories under faults.

**Symptom.** After a firewall dropped the open connections without a reset, their statements hung for 10 minutes,
although new connections worked.

**Cause.** The health check used any connection, and a statement has no read timeout, because a valid one can be silent
for minutes.

**Fix.** Health checks keep one connection. If it is silent for 0.9 s, `ConnectionPool` checks a new one. If that
responds and the old one stays silent for another 0.9 s, every older silent connection is closed, and its statement or
query is repeated. TCP keepalive finds a single dropped connection within 8 s, unless a request on it is unacknowledged
or a proxy answers the probes; that case remains for ClickHouse, Neo4j and poolers. For a direct PostgreSQL connection,
the health check asks the server whether a silent statement still runs. Cost: the reserved connection; a false detection
restarts running queries.

**Test.** `PostgresConnectionTest.recoversFromDroppedConnections` and `recoversFromOneDroppedConnection`.
