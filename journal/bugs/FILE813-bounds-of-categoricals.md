# FILE813: a filter lost the rows of a categorical column that fastparquet wrote

**Found by** development, when the check of [LIM10](LIM10-pausing-writer-in-place.md) ran over 139 columns that pyarrow, fastparquet, Polars, DuckDB and Spark had written. `WHERE c = 1` matched no row of a file with 3, 1 and 2.

**Cause.** With `stats=True`, fastparquet takes a categorical's minimum and maximum in the order of its categories, here 3 and 2.

**Fix.** The bounds of fastparquet's chunks with a dictionary, which only its categoricals have, are ignored.

**Cost.** Filters on those columns prune by NULL counts only.

**Test.** `WriterOutputTest.ignoresTheBoundsOfACategoricalOfFastparquet`, on a file that fastparquet wrote.
