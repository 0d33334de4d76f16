# KC15 = KA23: the MongoDB driver's batches were not counted as query memory

**Found by.** A known issue from a review of the code.

**Symptom.** Each cursor held up to 16 MB twice, outside every limit.

**Cause.** Batches had a fixed number of documents, and nothing charged them.

**Fix.** A batch is charged to its query while it is decoded. `BatchSize` aims at 2 MB, by the documents that the fragment
has returned before, and starts at 1,024 documents. Left: a batch is counted only once it has arrived, and the driver cannot
resize an open cursor's batches, so many concurrent first executions over large documents are not bounded. Cost: more round
trips; not measured.

**Test.** `MongoChangingCollectionsTest.chargesTheDriversBatchesAndShrinksThemForLargeDocuments`.
