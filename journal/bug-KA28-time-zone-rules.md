# KA28: time zone rules were as old as the JDK

**Found by.** Differential testing against PostgreSQL during development; it was on record as a known difference.

**Symptom.** Times in Vancouver, Edmonton and Casablanca differed from PostgreSQL's from late 2026.

**Cause.** `java.time` used the JDK's database, 2026a, and abbreviations came from Joda-Time's, a third release.

**Fix.** `core` includes release 2026c, the one that the reference server reads, as public-domain TZif files. `ZoneDatabase`
serves them to `java.time`, and gives the abbreviations too, so Joda-Time is gone. Its offsets had differed from the reference's
for Winnipeg and Havana. All zones equal the reference's from 1976 to 2024, except five in which PostgreSQL misreads these files;
it gives Riga a summer time in 2000, and `zdump` does not.

**Cost.** 250 kB. New rules need a new build (`bin/update-time-zones`), not a new JDK. A PostgreSQL backend with another release
still applies its own rules to what is pushed.

**Test.** `QueryLoweringTest.usesTimeZoneRulesThatAreNewerThanTheJdks`.
