# CORE5: consecutive view changes voided every publication

**Found by** independent testing of the cluster core.

**Symptom.** While a script created views for 50 s, nothing was trained. After one `CREATE VIEW`, a follower that was cut off from the leader alone stayed `LAGGING`.

**Cause.** A change of definitions raises the version, and a `Publish` applies only to its base version, so each overlapping round was trained again. `VersionRelay` relayed only deltas.

**Fix.** The leader keeps its delta while the model and the trained records are unchanged, and proposes it on the latest version. It does so when it applies the change that voided it,
which is before any client can base the next change on that one. A counter of model changes in the replicated state was rejected: it needs a new format, and would not help during an upgrade.
The relay also sends changes of definitions, to members that ask for them.

**Cost.** A voided delta is in the log twice; not measured. No stored format changes.

**Tests.** `TrainingProgressTest.publishesWhileTheDefinitionsKeepChanging`, and `PartialConnectivityTest.relaysDefinitionsToAFollowerThatIsCutOffFromTheLeader`.
