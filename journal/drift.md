# Drift: cases that prove something, and what they found

Superseded by [one-race](one-race.md) and [promotion](promotion.md) as to trials and retries, and by [bounded-probes](bounded-probes.md) as to table counts.

**Problem.** `bench drift` passed, but the old model did not suffer in any of its cases, so it would
have passed without any adaptation.

## The controls

| Need | Options | Choice |
|---|---|---|
| The old model's plans on the new state | Republish it with training paused; or pin a model in a session | The policy `frozen`. Pausing training would break the promise that observations reach the model in 30 s |
| A model trained from scratch | Restart the planners with empty disks; or publish the empty model | `republish 0`. Restarted JVMs are colder, which flattered the adapted model, and remote planners cannot be restarted from the driver |
| Undoing a slowdown | Start from a model that was trained on the slow state; or from the adapted one | The adapted one. A model that has never seen the fast plan retries it only after minutes |

Stale and adapted plans were first timed one after the other. The host took up to 23% of a machine's
CPU at times, and diagnostic runs cause no training or experiments, so the stale plans looked up to
three times faster on queries whose plans were the same. They now run beside the adapted traffic.

## Finding cases

- **Growth rarely changes the best plan.** A bind join is cheap at any size, and both sides of most choices
  grow together. The plan does change when two ends of a join each have a rare filter without an index: the
  cheaper end should supply the keys. The loss is below 3 by construction, and fixed costs dilute it.
- **Wrong guess:** a slow aggregate in the row store. The model says that pulling 50,000 rows takes 19 ms
  against 53 ms, but a stand-in needs about 55 ms of real time to send them. No model changed its plan.
  The graph store's prices are far above its real time, and its case works.
- At scale 1 the row store's stand-in needed five of a machine's eight cores at 1,200 queries/s, and
  queueing hid every effect. The runs use scale 0.5.

## Faults that the cases found

Stand-ins on nine planners at 1,200 queries/s, with the graph store's aggregates 10 times slower.

| Fault | Evidence | Fix | Afterwards |
|---|---|---|---|
| An idle template kept its plan | First run 2.6 times the scratch model's, although the class searched again. Its own old measurement overrode the unit costs, and held them down in the regression | `OperatorDrift` finds the one unit cost that explains which shapes changed and which did not, and rescales all summaries by their share of it | 188 to 64 ms in a small reproduction; 1.1 times in the benchmark |
| Running templates sometimes never adapted | 180 to 200 ms for 45 s, with no drift event. The class's reference cost came from its first five runs, on a cold cluster, and a slowdown of 4.4 was less than 2.5 times that | The reference follows a lower cost slowly | The plans changed within 10 s |

The second diagnosis is an inference from the code and a unit test; the run did not record the reference.

Three further changes came from reading, and were not measured by themselves: a displaced plan is retried
every 10 s for 15 minutes instead of backing off at once, a class that was idle during a backend's drift
searches before its next run, and all tables of a backend are counted again after one has drifted.

## Limits

- The regression cannot always tell scanned rows from aggregated ones. If it has put the cost on the wrong
  one, the rescaling makes the alternative look slow too, and idle templates keep their plans.
- An idle template's trial does not correct its history. Its next few runs can use the old plan, until the
  class detects the drift itself.
- One changed shape is no evidence for an operator, so it rescales nothing.

## Spread between runs

The slow operator on nine planners, as all queries' mean over the scratch model's: 0.72, 1.93 and 1.98
in three runs on five machines, each of a different version. In the last two the plans did change, after
10 s and after 20 s, but every query was slower during that measurement than during the scratch model's,
and the machines were short of CPU. In the last, the idle templates also kept their old plans; the run did
not record which unit cost the trainer blamed.

A fourth run gave the backends machines of their own. The plans changed within 5 s and the idle templates
were right (1.08), yet the mean of all queries was 1.72 times the scratch model's. Three high ratios in four
runs may be more than noise. The slowdown also makes other classes drift and measure their plans again, which
could cost that much; this was not tested.

## Detection at commit 4f668420

| Change | Detected by | Effect |
|---|---|---|
| A table grows or shrinks 1.5 times | [Probes](../docs/placement.md#probes), within about 30 s for a table in use | Every template on the table is planned again before its next run |
| A class's best-known plan becomes twice as costly | Its own runs | Its other plans are measured again. A displaced plan is [tested again](../docs/exploration.md#promotion), in case the slowdown ends |
| Two or more statement shapes change 3 times, and one unit cost explains it | The trainer | That cost and all shapes that contain it are rescaled. A class that was idle meanwhile searches at its next run, and races the result |
| Most shapes of a backend change together | The trainer | Only the backend's load factor changes, so a spike erases nothing |

## Why plans changed late, or not at all

These runs were made on the way to commit `37bdf6f0`, without copies. That commit also repeated denied requests for experiments, which gained nothing and was not kept.
All runs below had stand-ins at scale 0.2, on 7 cores of a machine with two to five times more runnable threads than cores,
so their plans mean more than their times.

| Fault | Evidence | Change |
|---|---|---|
| An idle class kept its incumbent | 190 ms against 72. Since races were removed, nothing could replace a plan before its run | `ObsoleteHistories` moves the class to its successor, as a table's epoch does. The old class returns when the prediction does |
| Any drift made all of a site's summaries yield to the prior (WEB21) | A cost was measured at one reading, and unmeasured 10 s later, after an unrelated statement's drift | A stale summary loses weight only for the unit costs that have been measured since. `CostLearningTest` covers it; the ranking of 30 pairs was not measured again |

| Option for idle classes | Verdict |
|---|---|
| New classes for all templates of a backend that drifts | Rejected on paper: false drift is frequent, and would erase every measured plan |
| Compare the incumbent's prediction with its measurement | Too broad by itself. Stale residuals count half, so a plan that exploration found looks slow after any drift. Summaries are fully trusted in this test |
| Check every idle class | 2.4% of the planners' CPU in an overload, where copies put most classes far below their prediction. Classes under 25 ms are skipped |
| Require the alternative's prediction and its measurement to be low | One of two idle templates changed its plan in a reproduction with one backend, and neither in the benchmark. The alternative was predicted at 143 ms and measured at 81. Its measurement now decides |

**Still open.** In that reproduction the trainer first blamed the fixed cost, which went from 3.5 to 123 ms for a few seconds. Shapes count as unchanged
only for 1 s after they ran, so a low rate leaves too little evidence against a wrong cause. The rescaled summaries of idle shapes keep that error.

**No run of the final version is conclusive.** In two runs the machine had five times more runnable threads than cores. Mean latency rose to 3 to 7 s while the cluster adapted,
and no sensitive template changed its plan. The version before these changes reached 1.1 s in one such phase. Whether the changes contribute was not isolated.

## On a quiet machine

The latency of 3 to 7 s did not recur. One run of each version, at the same time on 16 cores each, with stand-ins:

```sh
bin/shunter bench drift --planners 3 --scale 0.2 --rate 200 --train 30 --adapt 24 --change slow_operator
```

| | Before, slowdown | Undone | After, slowdown | Undone | Limit |
|---|---|---|---|---|---|
| Mean latency while adapting, ms | 14.2 | 11.6 | 13.6 | 10.9 | |
| All queries, adapted over scratch | 0.89 | 0.91 | 0.92 | 0.78 | At most 1.25 |
| Sensitive templates, stale over adapted | 2.73 | **1.22** | 2.73 | 1.55 | At least 1.25 |
| Sensitive templates, adapted over scratch | 0.98 | **1.58** | 0.99 | 1.03 | At most 1.25 |
| Sensitive idle templates, first run over scratch | **2.59** | 1.00 | 0.99 | **1.72** | At most 1.5 |

Neither run had an error or a wrong answer. The new version fails 1 of 16 checks, and the old one 3.
Both idle templates now change their plan after the slowdown, but keep that plan when the slowdown ends. The old version passes there only because it never changed them.
