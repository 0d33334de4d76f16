# HIST40: a query could get 53000 after it had caused work

**Found by** reading the queues' code, while tracing refusals beside Neo4j's repeats. It was not reproduced on a cluster.

**Symptom.** A query that ran again, after a lost snapshot or a change of its plan, was refused as if it had just arrived.

**Cause.** Each execution asked the backends for admission, and a query can have several executions.

**Fix.** All executions of a query share the set of backends that have admitted it. Cost: under overload, retries wait instead of being refused.

**Test.** `AdmissionTest`.
