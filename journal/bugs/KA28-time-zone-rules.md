# KA28: time zone rules were as old as the JDK

**Found by.** Differential testing against PostgreSQL during development; it was on record as a known difference.

**Symptom.** Times in Vancouver, Edmonton and Casablanca differed from PostgreSQL's from late 2026.

**Cause.** `java.time` used the JDK's database, 2026a, and abbreviations came from Joda-Time's, a third release.

**Fix.** `core` includes release 2026c, the one that the reference server reads, as public-domain TZif files. `ZoneDatabase`
serves them to `java.time`, and gives the abbreviations too, so Joda-Time is gone. Its offsets had differed from the reference's
for Winnipeg and Havana. All zones equal the reference's from 1976 to 2024, except five in which PostgreSQL misreads these files;
it gives Riga a summer time in 2000, and `zdump` does not.

A PostgreSQL backend applied its own release to pushed expressions, so the answer depended on the plan. `TimeZoneCheck` compares
the offsets of each zone that a statement uses, once per connection and in the statement's round trip, and rejects the fragment
if they differ. A zone that comes from a column, a cast of text to `timestamptz`, and `TZ` in a template are not pushed.

**Cost.** 250 kB; new rules need a new build (`bin/update-time-zones`). The comparison evaluates 25,000 instants per
connection and zone; a connection to a pooler lasts a second. Filters with the unpushed forms run in Shunter (not measured).

**Test.** `QueryLoweringTest.usesTimeZoneRulesThatAreNewerThanTheJdks`, `ignoresTheTimeZoneRulesOfABackend` and `pushesAnExpressionWhoseTimeZoneHasEqualRules`.
