# DOC81: a rare field was lost when `$out` replaced its collection

**Found by** independent testing of the MongoDB fixes.

**Symptom.** One of 110,000 documents had a field. After each replacement, the first query that named it got 42703, and the first `SELECT *` of
that document lacked it. A view that named it kept getting 42703. 98c91eca answered these queries.

**Cause.** A replacement has a new schema key, and its sample lacked the field. Searches and queries had stored the field under the former key.

**Fix.** The first sample under a new key also searches for the former key's fields that it lacks, and infers their types anew.

**Cost.** If a field is rare or gone, that discovery scans the collection for up to 5 s, or for 100 ms once the discovery has taken long; not measured.

**Limits.** A field that this search misses returns when a query or a view names it (KA15, DOC85).

**Test.** `MongoInferredReplacementTest.keepsARareFieldOfAReplacedCollection`.
