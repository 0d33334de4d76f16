# LIM27: a benchmark passed with answers that it had not verified

**Found by** a review of eased tests.

**Symptom.** `bench peak` exited with 0 while up to 1.4% of its answers were "undecided". Those are the answers of the slowest queries, which are the likeliest to be wrong.

**Cause.** A slow query can have seen thousands of combinations of states. The search for a matching one ended after 60 s, and only certain mismatches failed the run.

**Fix.** An undecided answer fails the run, with a line that names `--check-timeout`. Its default is now 900 s, and each pass prints its progress.

**Cost.** The check takes minutes after an overload. On 4 cores, all 116 open answers of a run with queries of up to 57 s were decided within the default, and none was wrong.
At 1,200 queries/s on 32 cores, 130 s left 56 to 96 of about 1,000 to 1,400, so those three runs exited with 1. The default was not tried at that rate, and may not suffice.

**Test.** `WriteLoadTest.failsARunWithUndecidedAnswers`.
