# CORE2 = ADM3: a single node silently truncated a damaged Raft log

**Found by** independent testing of the cluster core and of the operator's tools.

**Symptom.** After one inverted bit, a single node was ready at a lower version, without 15 confirmed views and without a warning.

**Cause.** Ratis's `WARN_AND_RETURN` policy truncates at the first unreadable entry, and its warning was filtered out. The batch log also dropped everything behind a damaged frame.

**Fix.** `RaftDirectoryCheck` reads the log before Ratis does. It allows a truncation, and logs it, in two cases: the entry lacks bytes that a crash can leave unwritten and no later
entry records its commit, or the snapshot includes the whole log. Otherwise a member quarantines its state, and a single node refuses to start. Ratis's strict policy
was rejected, because it also refuses the unfinished entry of an ordinary crash. The batch log continues at the next intact frame, and a single node refuses to start unless that frame is trained.

**Limits.** A log that is cut short or zeroed to its end looks like an old disk, which a single node cannot detect.

**Cost.** The log is read twice at a start; not measured. A member with a damaged log counts as empty rather than old.

**Tests.** `DamagedDirectoryTest`, and `BatchLogTest.readsTheBatchesAfterADamagedOne`.
