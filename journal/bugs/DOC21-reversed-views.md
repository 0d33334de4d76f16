# DOC21, DOC22: views were sampled by a backward scan that they do not allow

**Found by.** Independent testing of the MongoDB fixes.

**Symptom.** A view with `$first` or `$limit` got types and columns from documents that it never returns (DOC21). One with
`$geoNear` or `$text`, or that fails on one late document, was not served (DOC22).

**Cause.** The DOC4 fix hinted `$natural: -1`, which MongoDB applies below the pipeline, or refuses. Any error dropped the table.

**Fix.** Only a view whose stages, and those of its sources, map each document independently is read backwards. Others are
read forwards, up to 100,000 documents or 1 s. A command error only ends that read. Cost: that read at each discovery and
`SELECT *`; not measured.

**Test.** `MongoSamplingTest.infersAnOrderDependentViewFromTheDocumentsThatItReturns`,
`servesAViewThatCannotBeReadBackwards` and `findsANewFieldAtTheEndOfAnOrderDependentView`.
