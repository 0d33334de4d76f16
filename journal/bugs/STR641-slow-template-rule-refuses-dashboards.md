# STR641: the rule for slow templates refused ordinary dashboards

**Found by** independent testing of the overload fixes.

**Symptom.** 40 clients with their own connections ran `SELECT 1` or a look-up before each report of 2 s. With pauses or a gradual start, 30 to 40% of the reports got 53000, although the backend was not overloaded.
The rule also refused about 50 queries while a cold cluster caught up at 1,200 queries/s, for a template with 55 of 218 connections.

**Cause.** The fix of [REV1](REV1-slow-template-fills-the-pool.md) took one short query as evidence that a connection serves faster templates. A quarter of a busy pool sufficed for a refusal.

**Fix.** [The rule](../../docs/load.md#overload) has four more conditions.

- Queries that read no backend do not count.
- The connection must have run eight short queries in a row. That alone let a template with most of the arrivals fill a simulated pool of 640, so it does not apply while 64 requests wait for the backend.
- The template must occupy half of the pool.
- The query must leave under a quarter of the connections idle. Until then, it takes no connection that another query needs.

In one run with the first three, none of 1,817 reports in five such workloads was refused. The cold cluster was not measured again; a unit test admits its counts.

**Cost.** A slow template can hold up to three quarters of a pool.

**Open.** Shunter cannot see whether queries wait in a client. So clients with their own connections can still be refused if three quarters are busy at once, at least 16 and half of all run slow templates,
and each runs eight or more short queries before it, or 64 requests wait for the backend.

**Test.** `TemplateAdmissionTest`, with an expected failure for the open case. No automated test covers the exemption of queries without a backend.
