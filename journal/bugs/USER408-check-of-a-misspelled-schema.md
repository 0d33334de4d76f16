# USER408: `check-config` accepted a schema that does not exist

**Found by.** Independent testing of a first installation.

**Symptom.** With `schema: Public` it printed `ok ... 0 tables`, and exited with 0.

**Cause.** It only counted the tables.

**Fix.** The check of a backend fails, and names the namespace, if the `schema` of PostgreSQL or the `database` of MongoDB or ClickHouse has no relation, whatever `include` and `exclude` select.

**Cost.** An existing namespace without any table fails the check too; a planner still starts with it.

**Lake columns.** A declared column that no file has was NULL without a notice. The check now prints a warning with the files' columns. It does not fail, since declaring a column before its first file is the way to keep a schema stable.

**Test.** `DistributionTest.failsTheCheckOfAMisspelledSchema` and `LayoutTest.warnsOfADeclaredColumnThatNoFileHas`.
