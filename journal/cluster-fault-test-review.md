# Are the fault tests as strict as at 38670cd3?

Cluster ids changed the simulation's operator and checker, and replicated accounts gave WEB5's test a third node. Violations were planted in copies of each version.

| Planted violation | Seeds | Detections at 38670cd3 | Before the review | After it |
|---|---|---|---|---|
| An old cluster ignores the new one | 1,000 | 52 | **0** | 2 |
| Batches are deleted once trained | 1,000 | 5 | 9 | 9 |
| `ACKNOWLEDGE_BEFORE_FSYNC` | 600 | 599 | not run | 600 |
| `QUORUM_TOO_SMALL` | 600 | 542 | not run | 542 |
| `NO_VERSION_WRITE_BACK` | 600 | 342 | not run | 349 |
| `NO_RECOVERY_BARRIER` | 600 | 84 | not run | 95 |
| `TRUST_RESTARTED_WITNESS`, as `ONE_LOG` | 3,600 | 3 | not run | 2 |

The first row has two mutations: at 38670cd3 no node discarded its state, and later two majorities did not refuse, which needs a rarer run. The last column predates the fix of CORE113.

- **The operator was too early.** It moved every node as soon as the links healed, so nothing checked that two clusters stop serving. It now waits for that, and acts only after a forced recovery.
- **The operator was too strong.** Requiring a leader, as the real commands did, failed 42 of 3,000 seeds. About half were [CORE112](bugs/CORE112-interrupted-recovery.md).
  In the others the old cluster serves, and the simulation still keeps the new one, which no command can. It never keeps the old cluster; only tests on real nodes do.
- **An exemption hid losses.** It went with [CORE110](bugs/CORE110-batches-of-lost-members.md).
- **WEB5's test** still fails without the warning. Its third node hid [WEB110](bugs/WEB110-console-without-a-majority.md). The case without a majority now asserts that the 503 names the missing planners.
- **`SplitBrainTest`, `BackupTest`, `RecoveryTest` and `PartialConnectivityTest`** were only read. They keep their limits and workloads.

Of 21,000 new seeds from 100,000 on, three failed, and all three also failed before the review: [CORE113](bugs/CORE113-delayed-join.md), [CORE114](bugs/CORE114-vote-of-a-replaced-process.md) and [CORE115](bugs/CORE115-conflict-after-keep.md).
