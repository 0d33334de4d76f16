# ADM17: a new user inherited the views and history of a removed one

**Found by.** Independent testing of the operator's tools.

**Symptom.** After `user remove ana` and `user add ana`, the new user read the old one's statements and dropped her
view.

**Cause.** A name was the only identity of an account.

**Fix.** `user add` writes `created_at`. A view stores its owner as `NAME:CREATED_AT` (`AccountId`), and the query views
show a user only what ended after that time. Accounts without the key keep their plain name, so existing views keep
their owners. Cost: earlier releases refuse a users file with the key. A record of removed names was rejected, because
those releases would then refuse exactly the file that revokes access. Limits: an account that is written by hand needs
its own `created_at`. The history is cut by time, so what the old account ran between `user add` and the file's arrival
on a planner stays visible to the new one.

USER27 moved the time from a key into the grants, which removed that cost.

**Test.** `AccountIdentityTest.givesANewAccountNeitherViewsNorHistory`.
