# KC30: `sandbox down` missed its processes after a clock jump

**Found by.** The project's tests of overlapping faults.

**Symptom.** After the wall clock changed, the sandbox took its running processes for stopped ones.

**Cause.** A process was identified by its start time, which the JVM derives from the current wall clock.

**Fix.** `process.json` also holds the id of the boot and the clock ticks from it to the start, which decide if they are
present. Cost: none.

**Test.** `ManagedProcessTest.findsItsProcessAfterAClockJump`.
