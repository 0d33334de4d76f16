# KC28: a crash lost the last second of the query history

**Found by.** A review of the documented limits.

**Symptom.** A statement that failed just before a crash was missing from `shunter.query_history`.

**Cause.** The history was written once per second.

**Fix.** A slow or failed statement waits until a writer thread has appended its entry. If the disk hangs, the statements of
the first second wait for 1 s, and later ones only queue their entries. The file is not synchronized, so a power loss can
still lose entries. Cost: one append before each error or slow result; not measured.
The refusals of an outage, HV00N and 57P03, [do not wait](HIST311-late-refusals-on-saturated-cores.md#from-the-detection-to-the-client) for the append.

**Test.** `QueryArchiveTest.keepsAnEntryAcrossACrash`.
