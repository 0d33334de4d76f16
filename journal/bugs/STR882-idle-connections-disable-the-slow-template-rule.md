# STR882: idle connections of a second pool let one slow template fill the first

**Found by** independent testing of the overload fixes, and a review of changed tests. No release had it.

**Symptom.** A report slowed to 5 s in a pool of 64, whose user had 24 further idle connections. No report was refused, and 31 of 1,502 look-ups were answered.

**Cause.** To narrow [STR641](STR641-slow-template-rule-refuses-dashboards.md), no query was refused while a quarter of its user's connections were idle. But another pool's connections are no reserve.
`SlowTemplateTest` failed for that reason, and its idle connections were lowered from 8 to 4.

**Fix.** The condition is removed, and the test has its 8 connections again.

**Cost.** STR641 again needs only half of the connections to be busy.

**Test.** `SlowTemplateTest` and `TemplateAdmissionTest.refusesASlowTemplateOnlyBeyondItsPartOfThePool`.

**Open again** since the [admission queue](../admission-queue.md) replaced that rule and those tests. A pool counts as full at three quarters of its user's connections, where the rule needed half.
In simulation, a pool of 64 is protected beside 20 idle connections, but not beside 24; nor are pools of 17 and 21 without any. With a threshold of a half, the pools of 64 + 24 and 41 + 39 were protected,
but a burst and 21 clients that alternate between look-ups and reports were refused. `AdmissionQueueTest` has the cases as expected failures of HIST60.
