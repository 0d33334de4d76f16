# REL2: an unreachable shard gave a partial answer

**Found by** independent testing of the relational connectors.

**Symptom.** With `skip_unavailable_shards = 1` on a table, a killed shard halved `count(*)`. A read limit with `break` in a shard's profile, or in a changed profile, did the same.

**Cause.** A mandatory setting was sent only if the profile differed. ClickHouse also drops a URL parameter that equals the profile's value, so the table's or the shard's own value applied.

**Fix.** Every statement of a session ends with a `SETTINGS` clause of all overrides. A read-only user may assign a setting its current value, so this covers such users too.
A shard ignores the clause if its own user is read-only, so the discovery reads the settings in effect there, and refuses the table if they allow partial results.

**Cost.** A look-up took 4.0 ms with the overrides, and 3.6 to 3.8 ms without (medians of 300, on a loaded machine).

**Test.** `ClickHouseClusterTest.failsIfAShardIsUnreachable`, `failsIfTheProfileOfAShardShortensTheResult` and `refusesAShardWhoseProfileForcesPartialResults`.
