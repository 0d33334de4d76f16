# LIM36: the cluster's simulation had become weaker

**Found by.** A review of the tests that had been changed.

**Symptom.** Seeds of earlier bugs ran only with later features off. Every process counted as admitted by an operator. Two clusters that never refuse were detected in 2 of 1,000 seeds.

**Cause.** Each feature that draws a random number changes every schedule, and the features were disabled to keep the old ones. Few random runs leave two clusters that serve.

**Fix.**

- Each such seed runs in all 8 combinations of those features.
- The operator admits only an added node, and one that asks for `cluster add`.
- The recovery phase lasts until no second cluster runs ([CORE141](CORE141-late-conflict.md)). That detects the planted split brain in 4 of 1,000 seeds, so `ConflictSimulationTest` brings the conflict about, and detects it in its first seed for every size.

Each seed was then replayed with its fix removed:

| Bug | Detected by its seed | Directed test |
|---|---|---|
| CORE9, CORE114 | Yes | `ReplacementTest` |
| CORE113, CORE140 | Yes | `DelayedJoinTest` |
| CORE110 | No, but by the random seed 2411 | `LostMemberTest` |
| KC46 | No | `PeersTest` |
| A moved process stops for its predecessor | No | `ProcessRegistryTest.outbidsItsPredecessorInTheClusterToWhichItIsMoved`, which is new |

**Remains.** The simulation never keeps the old cluster, because its checkers follow the newest one. `SplitBrainTest` and `DroppedDefinitionsTest` do so on real nodes.
