# STR882: idle connections of a second pool let one slow template fill the first

**Found by** independent testing of the overload fixes, and a review of changed tests. No release had it.

**Symptom.** A report slowed to 5 s in a pool of 64, whose user had 24 further idle connections. No report was refused, and 31 of 1,502 look-ups were answered.

**Cause.** To narrow [STR641](STR641-slow-template-rule-refuses-dashboards.md), no query was refused while a quarter of its user's connections were idle. But another pool's connections are no reserve.
`SlowTemplateTest` failed for that reason, and its idle connections were lowered from 8 to 4.

**Fix.** The condition is removed, and the test has its 8 connections again.

**Cost.** STR641 again needs only half of the connections to be busy.

**Test.** `SlowTemplateTest` and `TemplateAdmissionTest.refusesASlowTemplateOnlyBeyondItsPartOfThePool`.

The [admission queue](../admission-queue.md) first brought this back, since a pool counted as full only at three quarters of its user's connections. Half for all queries refused a burst,
and 21 clients that alternate between look-ups and reports. Now half suffices for long queries, and a pool must have served load with half of the connections idle. Pools of 17 and 21 remain unprotected.
