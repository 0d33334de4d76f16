# CORE16: an earlier process that never joined fenced its successor

**Found by** independent testing of the fix of CORE9, which caused it.

**Symptom.** A member was restarted while it was cut off, and then started on another machine. When the partition healed, the earlier process
became the member. The later one refused statements until it was restarted, even after the earlier one had stopped.

**Cause.** A starting process outbid every claim, however long it had waited, and being replaced is final.

**Fix.** Heartbeats carry the uptime of each process that their sender hears. A process does not outbid one that has run for a shorter time, until
no peer has heard that one for 5 s. Uptimes need no synchronized clocks. They only delay a claim, so the argument of CORE9 is unchanged.
The earlier process does not stop for good, since a delayed heartbeat can report a dead predecessor as young.

**Cost.** About 18 bytes per member in each heartbeat, which older releases ignore.

**Tests.** `SplitBrainTest.keepsTheLaterProcessIfAnEarlierOneHasNeverJoined`, `ProcessRegistryTest`.
