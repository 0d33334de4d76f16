# LIM31, LIM39: tests tolerated open bugs, and some open bugs had no test (partly open)

**Found by.** A review of the tests and the known issues of `95c7bc85`.

**Symptom.** 42 test methods were expected failures, and nine of them could pass or fail (LIM31). Nineteen listed bugs and the deliberate limits had no expected failure at all (LIM39).

**Cause.** An expected failure lasts as long as its bug. Bugs that showed only under load, or only once, had been listed without a test.

**Fix.** The product's fixes are in the bugs' own files, with their costs.

| Bugs | State |
|---|---|
| ADM96, ADM125, COPY10, CORE123, CORE140, CORE141, HIST53, PLAN3, QRY140 | No longer listed; their tests pass without a marker |
| CORE101, CORE114, HIST31, HIST60, KA3, KC1, KC3, KC6, USER13, USER62, USER133 | Open, and now have an expected failure |
| CORE124, KA40 | Open without a test, since no trigger is known. The known issues mark such ids with † |
| The others of LIM31 | Open, with their expected failures |

**Remains.** There are more expected failures than before, because more bugs are listed. Those with `isIntermittent` cannot show that their bug is fixed. The deliberate limits have no expected failures, apart from USER106.

**Test.** `KnownBugTest` checks that an expected failure fails for any other symptom, and when its bug no longer occurs.
