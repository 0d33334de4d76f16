# CORE991: `ReplacementTest` hung once

**Found by.** A full test run on a free machine.

**Symptom.** The class made no progress for over eight minutes, and used no CPU. No thread was in the product's code.

**Cause.** The module's tests run in a fork-join pool of at most six threads. Two waited for tests, and four for the parallel streams of their tests' seeds, whose remaining tasks no thread was left to run.

**Fix.** Each test of that class runs its seeds in sequence; the tests themselves stay concurrent. Seeds and assertions are unchanged. The module's other classes have at most one parallel stream.

**Test.** None, since the hang depends on the pool's scheduling.
