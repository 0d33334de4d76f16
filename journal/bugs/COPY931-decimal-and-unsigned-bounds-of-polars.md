# COPY931: filters lost rows of Polars' wide decimals and unsigned integers

**Found by** independent testing of the fix of [FILE855](FILE855-nan-in-a-polars-file.md), which covered only floating-point columns. `WHERE k < 0` missed the one refund among 300,000 amounts, as in 95c7bc85.
A scan of a slowly written file also got XX001.

**Cause.** Polars 1.44.2 records wrong bounds for a chunk of several pages if the values differ in their highest bit: for decimals with a precision over 18, and for `UInt32` and `UInt64`.

**Fix.** In a file of Polars, the bounds of fixed-length byte arrays and of unsigned integers of 32 or 64 bits are ignored.

**Cost.** Filters on those columns prune by NULL counts only, and [LIM10](LIM10-pausing-writer-in-place.md)'s check does not cover them.

**Test.** `WriterOutputTest.ignoresTheDecimalAndUnsignedBoundsOfPolars`, on a file that Polars wrote.
