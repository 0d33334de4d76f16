# KC18: an experiment's parallel statements overdraw the busy budget

**Found by** the audit of the exploration budget. **Open.**

**Cause.** A permit reserves its timeout once per backend, and each concurrent statement or range is charged afterwards.
A fix must end the experiment when its summed busy time reaches the reservation. It was not attempted.

**Test**, expected to fail: `BusyBudgetTest`.
