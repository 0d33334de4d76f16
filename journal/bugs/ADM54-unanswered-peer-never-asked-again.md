# ADM54: a planner that started before its peers missed their history of names

**Found by.** Independent testing of the operator's tools.

**Symptom.** After a restart of the whole cluster, one planner gave a new account the views and history of an earlier one with its name.

**Cause.** A starting peer is reachable before it answers, and a peer was asked only once per connection. The groups of view owners had the same mistake.

**Fix.** Both calls are repeated until every reachable peer has answered; until then, the planner has only its own records. Cost: one request
every 6 s while a member runs 98c91eca.

**Test.** `AccountRegistryTest.asksAPeerAgainThatDidNotAnswer`.
