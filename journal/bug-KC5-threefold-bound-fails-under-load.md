# KC5, KC17, KC4: runs above three times the best-known plan

**Found by** the fault runs (KC5), the race's simulation (KC17), and the fault history on two cores (KC4). **Open.**

**Symptom.** 40 of 195,797 and 353 of 273,273 runs exceeded the bound, all by waiting. 3 of the simulation's 96 cases fail with 16 seeds.

**Removed causes.** [Neo4j's repeats](bug-HIST7-neo4j-reads-wait-beside-writes.md), [stalled operators](bug-KC1-stalled-operator-takes-its-backend-down.md)
and [locked tables](bug-HIST5-locked-table-stalls-other-tables.md). The runs were not repeated afterwards.

**Why no design bounds every run.**

- A pause of 100 ms in the operating system or the backend breaks the bound for a query of 1 ms.
- Above a backend's capacity, waits grow until queries are refused.
- If k plans were measured alike and all but one now stall, one worker needs k times that plan's time in the worst case.
- A volatile query cannot be tried twice.

The three failing seeds, and the two-core run ([two-core-fault-history](two-core-fault-history.md)), are not traced to one of these, and may have a fix.

**Tests**, expected to fail: four cases of `RaceSimulationTest`, which otherwise runs 16 seeds, and `FaultHistoryTest.historyKeepsEveryPromiseOnTwoCores`.
