# FILE1573: a manifest, a checksum or a schema refused its table

**Found by** a tester of the fix of [FILE1423](FILE1423-series-in-two-formats.md), on a real planner: `orders_2025-01-01.manifest` beside `orders_2025-01-01_000.parquet`.

**Cause.** Any file with the table's stem and a number counted as rows.

**Fix.** Only CSV, TSV, JSON Lines and Excel files do, and only with as many numbers as the series has. Nothing but the extension tells `orders_02.md5` from `orders_02.csv`.

**Cost.** Rows in `orders_02.json` or `orders_02.txt` are reported and left out, as in f62268eb.

**Test.** `ExportDirectoryTest.servesASeriesBesideItsSourcesAndMetadata`.
