# PUB11: integers in JSON values became strings

**Found by** independent testing of ClickHouse's public bug reports.

**Symptom.** Under `compatibility = '25.3'`, a map read as `{"k":"3"}`.

**Cause.** `toJSONString` follows the profile's output settings.

**Fix.** Statements set their defaults, and scans restore the profile's values for views. If the user may not, a column whose type the setting affects is refused.
A time without a zone inside such a value is still shown in `session_timezone`.

**Cost.** Not measured.

**Test.** `ClickHousePruningTest.formatsJsonAlikeUnderEveryProfile`.
