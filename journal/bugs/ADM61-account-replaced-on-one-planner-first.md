# ADM61: what an account did while the planners' users files differed passed to the new account of its name

**Found by.** Independent testing of the fix of [ADM53](ADM53-account-replaced-at-a-restart.md).

**Symptom.** A hand-written account was replaced in a rolling restart. On a planner that had not restarted yet, it created a view and ran a query. The new account owned the view, and read the query's text.

**Cause.** Only the time of the replacement told the accounts apart, and each planner has its own. A plain owner could also be an account with `created_at`, as 98c91eca stores it.

**Fix.** Each record of a query has the account's id, and the query views, `pg_stat_activity`, cancelling and terminating compare it. A stored view says whether its owner is such an id
(`StoredView.isOwnerExact`); a plain one then never means an account with `created_at`. Earlier releases ignore both properties, and what they recorded is still decided by time.

**Cost.** If an edit deletes a `created_at` by mistake, the views and queries from before its return belong to another account.

**Test.** `AccountIdentityTest.givesANewAccountNothingFromAPlannerWithTheEarlierFile`, with a reload and with a restart.
