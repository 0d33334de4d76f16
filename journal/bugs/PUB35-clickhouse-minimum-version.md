# PUB35: `greatest` and `least` on ClickHouse before 24.12

**Found by** independent testing, with the old behavior emulated on 26.7.

**Symptom.** `sum(greatest(a, b))` with NULLs gave 12 instead of 44.

**Cause.** An absent setting counted as having the required value, and no version was checked.

**Verdict: refuse** a server [before 25.3](../verdict-review.md#minimum-version).

**Cost.** One statement per discovery.

**Test.** `ClickHouseRaceTest.refusesAServerBelowTheMinimumVersion`, through a proxy that rewrites the version.

The version alone still let the emulation give its wrong answer. So a server that lacks one of the settings that define the generated SQL also gets only bare scans (`ServerSettingsTest`).
