# ADM53: an account that took over a name at a restart got the earlier one's views and history

**Found by.** Independent testing of the operator's tools.

**Symptom.** An account was renamed to a removed one's name, and the file arrived with a restart. It got what the earlier account had done since its own `created_at`.

**Cause.** A starting planner dated the change by the new account's `created_at`, which is when the entry was written, under any name.

**Fix.** The change has the time of the start, unless a peer has an earlier record of it. In a rolling restart, the name thus belongs to the new account from the
first planner's restart on. Cost: without such a peer, the account does not see its queries from before that start.

[ADM61](ADM61-account-replaced-on-one-planner-first.md) covers what the earlier account does on the planners that have not restarted yet.

**Test.** `AccountIdentityTest.givesAnAccountThatIsRenamedAtARestartNoViews` and `NameHistoryTest.adoptsTheEarlierTimeOfAReplacement`.
