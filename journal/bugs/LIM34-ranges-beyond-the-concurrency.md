# LIM34: `RandomWorkloadTest` had lost its bound on parallel ranges

**Found by.** A review of the tests that had been changed.

**Symptom.** The test did not assert that ranges stay within `concurrency`, and accepted more waits through higher weights.

**Cause.** The queue's rule had changed. Statements of 0.1 s and 1 s count as two and five. Without frequent short work, any unused concurrency permits as many ranges as there are connections.

**Failed attempt.** The assertion returned for queues that serve short work, but only 11 of the 1,086 grants of ranges in 100 seeds met that condition.

**Fix.** The same seeds also run beside constant short work, with the former assertion for every grant. The weights are those of docs/load.md, and stay.

**Remains.** Without short work, 58 of 1,075 grants exceeded `concurrency`. That is the rule's intent; the other statements must still fit.

**Test.** `RandomWorkloadTest.keepsRangesWithinTheConcurrencyBesideShortWork`. If the rule omits the statement's own connections, 18 of its 100 seeds fail, and none of the other method's.
