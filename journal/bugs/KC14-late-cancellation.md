# KC14 = KA38: timeouts and cancellations came late

**Found by.** Earlier measurements with generated queries, which overran their timeout by up to a second.

**Symptom.** 28 statements with huge numerics, texts, arrays or plans ran again under a timeout of 100 ms, on a
busy machine. `initcap` of 15 million characters ended after 349 to 665 ms, and `upper` after 296 to 378 ms.
All others ended within 301 ms, or with another error. Ten generated queries with 100 or 1,500 concatenations or windows, each
alone under a timeout of 1 s on a busy machine, ended at most 70 ms late; the first of a new process was 350 ms late.

**Cause.** The case functions converted a whole value without charging the thread's meter. `initcap` also copied
it into an array of code points, whose memory was not reserved.
`gcd` and `lcm` of the longest numerics were one library call of up to 4 s, and a digest was one call too.

**Fix.** The case functions share one loop, which charges the meter every 4,096 code points. Digests charge it every 64 KB, and `gcd`
at each step of Euclid's algorithm. Cost: not measured. Under a timeout of 200 ms on a busy machine, 34 statements with huge values then ended
at most 90 ms late. The loading of classes in a new process is not charged.

**Tests.** `UnicodeTextTest.checksForCancellationWithinALongText` and `FunctionCancellationTest`.
