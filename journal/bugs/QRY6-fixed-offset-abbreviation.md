# QRY6: the abbreviation of a zone with a fixed offset depended on the plan

**Found by.** Independent testing of the query core, by comparison with PostgreSQL 18.6.

**Symptom.** In the zone `GMT`, a pushed `to_char(t, 'TZ')` gave `UTC`; in `Etc/GMT+5`, `-05:00` instead of `-05`.

**Cause.** `PostgresFragment` replaced a named zone without transitions by its offset.

**Fix.** The backend gets the zone's name, unless the session's zone is a bare offset.

**Cost.** None.

**Test.** `QueryLoweringTest.printsTheAbbreviationOfAZoneWithAFixedOffset`.
