# LIM4: the check of P3 missed planted violations

**Found by** an independent review that [planted violations](../slowdown-check.md#planted-violations) in running planners.

**Symptom.** The check passed a phase whose incumbent was 5 times slower than an earlier plan, and one in which 1% of the queries took 4 times as long.

**Cause.** If either plan could not be replayed, only the clients' times of the same phase decided, and the faster plan had none.

**Fix.** The planners' execution times of all phases now decide too: the served plan's fastest run against the known plan's median, each of at least five runs. Load cannot shorten a run, so it rarely causes such a finding.
In six fault runs on two saturated cores, the same ratio of elapsed times was at most 1.4, against the bound of 3. The violation was not planted in running planners again.

**Open.** A delay of 30 ms for 1% of the queries is rarer and smaller than the noise that twins have too. Only more pairs than a phase of 30 s has could show it.

**Tests.** `SlowdownCheckTest.findsASlowerPlanThatAnswersAWholePhase`. `BoundCheckTest.findsOnePercentOfQueriesThatAreFourTimesSlower` is expected to fail.
