# Changing plans safely

Superseded by [one-race.md](one-race.md) and [promotion.md](promotion.md).

**Problem.** Find better plans without making a client wait for a bad one, and leave a plan quickly
when it turns bad.

**Experiments are shadow runs only.** The alternative, serving a challenger to 5% of the clients, puts
those queries straight into p99. A shadow run repeats a query that was just served, so the served run
is the other half of the pair at no cost, with the same parameters and nearly the same load. Its
timeout is twice the served time plus 30 ms, so even a disastrous challenger costs little.

**With a budget of 0** no pair would ever run, and a class would keep the plan that an empty model chose.
So a plan that is predicted to be twice as fast may serve one query per training round as a trial, with
the best-known plan as its guard. The worst case is 2.5 times the best-known time. An unpaired run is
weaker evidence, and is charged 25% more.

**The guard** scans the running queries every 4 ms instead of setting a timer per query. It starts no
earlier than 25 ms and at most 5 hedges a second per node: when everything is late the cause is load.
A hedge's own time is not used as evidence, since it runs only when the other plan is slow.

**A failure.** With one backend's joins made a million times slower, 564 of 1,092 queries hit a 20 s
timeout although join-free plans were known. Three causes:

1. Detected drift voided the class's comparisons, and the guard was chosen by comparison, so drift
   removed the guard exactly when it was needed.
2. Runs that could not be hedged (the rate limit, no free connection) kept the slow plan to the end,
   and held the backend's workers, so hedges queued behind them.
3. Experiments follow a finished run, and none finished.

Now the guard falls back on each plan's own measured time, a run that cannot be hedged is replaced by
its guard after 8 times the delay (at least 1 s), and after drift a plan that was measured 3 times
faster than the best-known one now is serves at once. To keep a load spike from triggering that, class
costs are stored without the sites' load factor.

**A second failure, caused by that fix.** In a five-second load spike, 310 of 1,428 executions on one
planner were restarted on their guards, and afterwards the served plans moved twice the rows as before:
the load factor lags a spike by a few rounds, so the noise looked like drift. A node now tracks the
share of its queries that are late. Above 60% it neither hedges nor tries plans, and its runs are no
evidence about plans. That state ends after 15 s, or a lasting slowdown could never be learned.

**A third failure: the first run had no guard.** On real engines, two of 64 ad hoc queries ran past a
5 s timeout on every execution, where the best plans took 0.15 s. Their first plan moved few rows, so
no cap fired. It never finished, so the class had no history, and a class without history was never
searched again. Now any class without a second measured plan has a guard that searches when it is
due, for a plan without the statements that are still running, and a class is searched again whether
or not it has a history.

**Unsolved at the time,** and superseded by [one-race](one-race.md#a-stalled-operator). With the joins a million times slower, the failures fell only to a third of the
queries. A guard that also joins in that backend, and every first run, still occupy its workers until
their timeout. The guard on first runs changed nothing here: 2,641 of 7,757 queries failed.

**A wrong diagnosis.** `bench exploration` reported 271 experiments beyond the query share, against a
burst of 200. The first guess was that the replay's queries, which the check did not count, ran
experiments; pausing exploration during the replay gave 339. They refill the burst even while it is
paused. The check now counts them, and the worst interval is 187.

**Spend.** Rejected plans were first retried after 60 s with a backoff of 1.4, and after 5 s whenever
the best-known plan became faster. JIT warm-up makes every plan faster, so after three minutes
experiments were still 4.3% of the queries. The first retry now comes after 120 s with a backoff of 4.
Only a plan that was displaced by drift is retried early, because nothing else would notice that a
slowdown has ended.
