# LIM32: `FaultHistoryTest` checks less of promise 3 (open)

**Found by.** A review of the tests that had been changed.

**Symptom.** The test no longer compares single runs with three times their median, and both its cases tolerate any excess of discarded time.

**Cause.** Both depend on the machine's load, and promise 3 does fail in bursts and pauses ([KC5](KC5-threefold-bound-fails-under-load.md)).

**Not restored on processes.** A strict check would fail now and then, and an intermittent expected failure cannot fail for its symptom. Every other check of `bench faults` still fails the test, apart from late refusals on two cores ([HIST311](HIST311-late-refusals-on-saturated-cores.md)).

**Tests.** In virtual time, `SimulatedQuery` asserts the bound on discarded time, and `PlanSimulationTest.noQueryOfABurstTakesThreeTimesItsMedian` is a deterministic expected failure.
