# LIM10: a file that was overwritten in place gave rows of both versions

**Found by** a review of weakened promises, and reproduced by independent testing. Beside a writer that paused 100 ms per 64 kB, 50 of 52 sums belonged to neither version.

**Cause.** A local file was read after 20 ms without a change. Its old footer is valid until the writer reaches it.

**Fix.** A file's rows are read only when `/proc` shows no descriptor that is open for writing. A file whose last change was a write, over 2 s after its creation, must also be idle for 2 s,
for writers that reopen it or that are invisible. Discovery and the listings of copies do not wait. One scan of `/proc` covers all files that changed before it.

The idle time does not apply to younger files: a rename in the timer tick of the last write leaves the same times as a write, so a file that is replaced properly every second would never be readable.
Skipping the wait for a new size or footer was rejected, since a second overwrite can follow one that the planner did not see.

**Cost.** File times do not distinguish an overwrite in place from one that truncates first, as pandas and `cp` do. After either, a query waits up to 2 s, and gets 40001 if the file is overwritten more often.
A complete file that its writer keeps open blocks queries, and fails them with 40001 from 30 s after its last write, unless it was [renamed](FILE812-renamed-open-file.md).

**Second fix.** A writer on another machine, in another container or of another user is invisible, and so is one that was killed. What it leaves has the old footer.
`BoundsCheckingReader` compares each value that a query reads with its chunk's minimum and maximum, and raises XX001 for one outside them. An intact file has one only if its writer recorded wrong bounds. Those of [fastparquet](FILE813-bounds-of-categoricals.md) and [Polars](FILE855-nan-in-a-polars-file.md) are ignored.
The check needs no memory of the earlier version, so it also works after a restart. It applies to local files whose last write was over 2 s after their creation, or whose directory shows no birth time distinct from its last change, and ends for a chunk once all its rows have passed.

Refusing a file whose footer is unchanged after a write was rejected: `touch`, and a nightly export of unchanged data, look the same.

**Its cost.** The first scan of such a file boxes each value. An aggregate of three columns and 10 million rows took 1.0 s instead of 0.6 to 0.7 s, and later scans 0.7 s (three files, single runs on a busy machine).

**Open, and impossible.** If the new values lie within the old statistics, the mixture equals the output of a finished writer byte for byte, and file times cannot tell the two apart. The last test builds both files.
The check also misses nested columns, files without statistics, an overwrite within 2 s of the file's creation, and a query that reads none of the contradicting values.

**Test.** In `ConcurrentWriterTest`: `readsNoMixtureWhileAWriterInPlacePauses`, which replaces a test that required the mixture, `readsAnOverwrittenFileOnlyAfterTwoIdleSeconds` and `refusesAnUnfinishedOverwriteThatContradictsItsFooter`.
Expected to fail: `readsNoMixtureThatAgreesWithItsFooter`.
