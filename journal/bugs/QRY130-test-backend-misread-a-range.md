# QRY130: the test backend misreads a range of accounts (fixed; a defect of the test)

**Found by** one full test run on loaded CPUs, at c7b5f460.

**Symptom.** `StagedExecutionTest.overestimatedInputDoesNotPullTheLargeTable` with the filter `(a.id % 1000)::text !~ '^[1-9]'`
returned `0|null` instead of `400000|99`.

**Reproduction.** Six JVMs on eight cores ran the test's three queries on fresh nodes, and logged each backend statement
with its parameters, row count and outcome. Only the third filter failed:

| Runs of the third filter | Wrong | Right |
|---|---|---|
| With a statement that had a range on `charges.account` | 4 | 1, in which the incumbent ended first |
| Without one | 0 | 255 |

In all four wrong runs, `shunter.queries` named the placement `store(accounts) store(charges range)` and the reason `experiment`.

**Cause.** A query that is predicted to be long gets a challenger in its first run. This challenger sent the range of the join keys,
`account >= 1000 AND account <= 100000`, which is correct and selects 396 million rows. The test's `SequenceBackend.searchIds` applied
these bounds to `id`. The rows with those ids have the accounts 1 to 25, so the backend's filter removed all of them.
The statement completed with no row in 7 to 66 ms, and the challenger won the race with what the backend had returned.

Forcing each plan with `shunter.policy = 'random:N'`, on 8 million charges, removes the race. The right answer is `8000|99`.
The servers of c7b5f460 and of the released 38670cd3 gave the same results:

| Plan | `SequenceBackend` before the fix | After the fix |
|---|---|---|
| `charges range` | `0\|null` | `8000\|99` |
| `charges keys` | `400000\|99` | `8000\|99` (run on 38670cd3 only) |

The second row is another defect of that backend: it computed rows for keys outside the table.

**Fix.** `searchIds` converts bounds on `account` to bounds on `id`, and drops keys outside the table. No product code changed.
38670cd3 has the same test backend, so its test has the defect, but its server does not.

With the bounds fixed, 320 runs of each filter in ten JVMs on seven cores were all right. In them, 22 challengers sent the range, and each was
stopped at 2 million rows. A node read at most 4.7 million charges; the test's limit is 10 million.

**Wrong guesses.** A stopped statement that was retained as complete, a swallowed `StopSignal`, a merged statement, and a count of 0 rows
that changed the plan. The traces of the wrong runs show a backend statement that ended normally with no row instead.

**Tests.** `StagedExecutionTest.rangeOfAccountsReturnsAllTheirCharges` and `keysOutsideTheTableReturnNoRows`. Both fail without the fix.
