# KC15 = KA23: the MongoDB driver's batches were not counted as query memory

**Found by.** A known issue from a review of the code.

**Symptom.** Each cursor held up to 16 MB twice, outside every limit.

**Cause.** Batches had a fixed number of documents, and nothing charged them.

**Fix.** A batch is charged to its query while it is decoded. `BatchSize` aims at 2 MB, by the documents that the fragment
has returned before, and starts at 1,024 documents. The driver cannot resize an open cursor's batches, so concurrent first
executions over large documents still got 16 MB each, counted only after their arrival. `SocketTransport` therefore charges a
response before it allocates its buffer, and concurrent `SELECT *` queries of one collection share one sample. Cost: more round
trips; not measured.

**Test.** `MongoChangingCollectionsTest.chargesTheDriversBatchesAndShrinksThemForLargeDocuments` and
`chargesAResponseBeforeItIsAllocated`.
