# ADM95: an account of `user add` lost its history after a users file briefly lacked it

**Found by.** Independent testing of accounts. The fix of [ADM17](ADM17-reused-user-name.md) caused it.

**Symptom.** The entry returned with the same `created_at`, but the account no longer saw its queries, or owned the views that are stored with its plain name.

**Cause.** Every return of a name counted as a reuse, even if `created_at` identified the account.

**Fix.** The same `created_at` reverts the removal without a peer, and an LDAP user of the name keeps the period between. A query that records this account's id is visible regardless of removals.

**Cost.** None.

**Test.** `AccountContinuityTest.restoresAnAccountWithTheSameCreationTime` and `showsAReturnedAccountTheQueriesWithItsId`; `LdapNameHistoryTest.keepsTheViewsOfAnLdapUserAfterAnAccountReturns`.
