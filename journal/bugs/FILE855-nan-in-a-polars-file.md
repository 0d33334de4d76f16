# FILE855: a Polars file with a NaN got XX001, and filters lost its rows

**Found by** independent testing with real writers. The check of [LIM10](LIM10-pausing-writer-in-place.md) reported an intact file as half overwritten. In every release, `WHERE v < 0` also skipped its row group.

**Cause.** Polars 1.44.2 computes a chunk's minimum and maximum without the pages that have a NaN.

**Fix.** The bounds of floating-point columns that Polars wrote are ignored. The check stays: without it, a half overwritten file gives a wrong total.

**Cost.** Filters on those columns prune by NULL counts only.

**Test.** `WriterOutputTest.ignoresTheFloatingPointBoundsOfPolars`, on a file that Polars wrote.
