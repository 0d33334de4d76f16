# STR641: the rule for slow templates refused ordinary dashboards

**Found by** independent testing of the overload fixes.

**Symptom.** 40 clients with their own connections ran `SELECT 1` or a look-up before each report of 2 s. With pauses or a gradual start, 30 to 40% of the reports got 53000, although the backend was not overloaded.
The rule also refused about 50 queries while a cold cluster caught up at 1,200 queries/s, for a template with 55 of 218 connections.

**Cause.** The fix of [REV1](REV1-slow-template-fills-the-pool.md) took one short query as evidence that a connection serves faster templates. A quarter of a busy pool sufficed for a refusal.

**Fix.** [The rule](../../docs/load.md#overload) has three more conditions.

- Queries that read no backend do not count.
- The connection must have run eight short queries in a row. That alone let a template with most of the arrivals fill a simulated pool of 640, so it does not apply while 64 requests wait for the backend.
- The template must occupy half of the pool.

In one run afterwards, none of 1,817 reports in five such workloads was refused. The cold cluster was not measured again; a unit test admits its counts.

**Cost.** Several slow templates can fill a pool together, if none has half of it.

**Open.** Shunter cannot see whether queries wait in a client. So clients that pause or start gradually can still be refused if at least 16, and half of their user's connections, run one slow template,
and each runs eight or more short queries before it, or 64 requests wait for the backend.
Refusing only while under a quarter of the connections are idle narrowed that, but [let one template fill a pool](STR882-idle-connections-disable-the-slow-template-rule.md), and was undone.

**Test.** `TemplateAdmissionTest`, with an expected failure for the open case. No automated test covers the exemption of queries without a backend.
