# LIM27: a benchmark passed with answers that it had not verified

**Found by** a review of eased tests.

**Symptom.** `bench peak` exited with 0 while up to 1.4% of its answers were "undecided". Those are the answers of the slowest queries, which are the likeliest to be wrong.

**Cause.** A slow query can have seen thousands of combinations of states. The search for a matching one ended after 60 s, and only certain mismatches failed the run.

**Fix.** An undecided answer fails the run, with a line that names `--check-timeout`. Its default is now 900 s, and each pass prints its progress.

**Cost.** The check takes minutes after an overload. On 4 cores, all 116 open answers of a run with queries of up to 57 s were decided within the default, and none was wrong.
At 1,200 queries/s on 32 cores, 130 s left 56 to 96 of about 1,000 to 1,400, so those three runs exited with 1. The default was not tried at that rate, and may not suffice.

## Why 130 s did not suffice

**Cause.** Each pass gave up to 32 answers of one query to one thread, and the next pass waited for all threads. Most of the search belongs to one tile, `redash_accounts_with_exceptions`,
which has few distinct texts, reads three written backends, and takes 60 to 100 ms per state. So one core searched while the others were idle: 32 answers at 64 states take over two minutes.
In a run at 90 queries/s on 6 cores, one thread had 5 of the second search's 13 answers, and took 9 of its 10 s.

**Fix.** After the first pass, each answer is a task of its own. The states that are tried, and the verdicts, are unchanged.

**Cost.** Overlapping answers of one query no longer share evaluations after the first pass.

**Afterwards,** a cold run at 130 queries/s on 6 cores, with a median latency of 19 s, left 296 of 5,912 answers for the search. All matched within 210 s, the last one among 9 million combinations.
The default was not tried at 1,200 queries/s.

**Tests.** `WriteLoadTest.failsARunWithUndecidedAnswers` and `AnswerCheckTest`.
