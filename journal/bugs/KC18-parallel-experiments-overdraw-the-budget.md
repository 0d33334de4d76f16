# KC18: an experiment's parallel statements overdraw the busy budget

**Found by** the audit of the exploration budget.

**Cause.** A permit reserves its timeout once per backend, and each concurrent statement or range is charged afterwards.

**Fix.** An experiment's timeout is [its reservation divided by its statements and ranges per backend](../timeout-and-fallback.md#design).

**Test.** `SimulatedQuery` asserts the busy time of all ranges for each experiment of the simulations.
