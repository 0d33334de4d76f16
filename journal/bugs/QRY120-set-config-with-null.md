# QRY120: `set_config` with a NULL argument has no effect (fixed)

**Found by** a comparison with PostgreSQL 18.

**Symptom.** `set_config('app.tenant', NULL, false)` returned NULL and kept the former value, so a pooled connection went on reading the previous tenant's rows. PostgreSQL resets the setting.

**Cause.** The function was strict.

**Fix.** A NULL value resets, a NULL third argument is false, and a NULL name gets 22004.

**Test.** `SessionTest.resetsASettingThatSetConfigSetsToNull`.
