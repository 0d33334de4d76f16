# LIM12: a lake query's answer depended on an unrelated `SELECT *`

**Found by** a review of weakened promises, and reproduced by independent testing. After another partition got a `timestamp`, the difference of two dates was `2`, and after a `SELECT *` it was `2 days`.

**Cause.** A query of a large table verified its types only in the partitions that it listed, unless it read all columns or divided an integer ([KA11](KA11-column-in-unlisted-partition.md)).

**Fix.** A scan of a stored `date` or `real` column also lists the whole table. Those are the types whose widening changes each value's text and the results of its operators.

**Cost.** Such a query, and the barrier of its copy, list all partitions, unless the table declares `columns`. KA11 has measurements of that listing; they were not repeated.

**Limit.** An integer or decimal column keeps its narrower type until the next discovery. Its numbers are the same, but the result's type, its decimal places and the rounding of an average can differ afterwards.
The table's type depends on every file, and neither S3 nor a file system shows a change below a directory without a listing. So the only exact rule lists the whole table for each query that reads a stored number.
That is nearly every query, and it would end the narrowed listings on which look-ups in large tables and their copies rely. The answer is that of the types which the catalog shows at the time. `columns` removes the dependence.

**Failed attempt.** That rule was built, by extending the fix to all numbers. It noticed the wider decimal. But a look-up of one of 200 local partitions with 100 files each took 350 ms instead of 43
(medians of 30), and the time grows with the table, for answers whose numbers are equal. It was not kept.

**Test.** `LayoutTest.noticesAWiderDateOrRealInAnUnlistedPartition`. Expected to fail: `noticesAWiderNumberInAnUnlistedPartition`.
