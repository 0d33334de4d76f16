# One monitor for dropped connections

**Problem.** PostgreSQL, ClickHouse, MongoDB and Neo4j each had a detector for a connection that the network drops without a reset. All four asked the server twice whether a
silent request runs, each with its own timers and threads, and three with their own backoff. MySQL needed a fifth.

**Decision.** `DropMonitor` has the timing, the second look-up and the backoff. A connector supplies the list of requests and the look-up, which is all that differs between engines.

| Option | Why not |
|---|---|
| A read timeout | It also aborts slow statements |
| A look-up that answers only yes or no | Behind a load balancer, most look-ups reach another MongoDB router. They must neither confirm nor clear a suspicion |
| One scope of backoff | Neo4j doubles per statement, ClickHouse per session, and MongoDB per backend, since its driver hides received bytes. The connector names the key |

**What changed.** MongoDB's first look-up comes after 2 s instead of 1 s, and its second after 2 s instead of 3 s. Neo4j's backoff doubles the timeout instead of the observed silence,
and lasts 30 minutes instead of one. ClickHouse keeps its probes behind changed load balancers and proxies that assign query ids. PostgreSQL's still runs on the connection of the health check, since a pooler may have no other.

The connectors' tests of dropped connections pass unchanged.
