# SCALE1141: an error of the analysis waits for a discovery of the whole backend

**Found by.** Independent testing, as a wait of 10 s for an error in `GROUP BY` beside 1,000 MongoDB collections.

**Symptom.** Reproduced with 1,000 collections of three documents: 42803, 42883 and 42703 each took 4.0 to 4.8 s.

**Cause.** A new column, type or primary key can make such a query valid, so `SessionAnalysis` requests a discovery first ([SCALE3](SCALE3-slow-discovery.md), [SCALE4](SCALE4-slow-sampling.md)).
A discovery reads every table of the backend. The statement waits for all of it, or for up to 10 s if the schema is inferred.

**Fix.** The statement [reads only the tables that it names](../catalog-per-table.md).

**Test.** `StaleCatalogTest.reportsAGroupingErrorDuringADiscovery`.
