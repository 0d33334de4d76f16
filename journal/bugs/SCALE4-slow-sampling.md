# SCALE4: valid queries fail while MongoDB is sampled

**Found by.** Independent testing of large catalogs.

**Symptom.** With 1,000 collections, a new collection got 42P01, and a new fraction HV004, for 41 and 61 s.

**Cause.** `MongoCatalog.discoverRelations` samples every collection in turn, and a query waits only 10 s for that.

**Fix.** As [SCALE3](SCALE3-slow-discovery.md). An error of the analysis waits for more than the 10 s only if the backend has the name, or a search or a query has proposed other columns.

**Cost.** Such a query waits for up to two discoveries instead of failing, and so does one that ends in HV004 or 40001.

**Later.** A statement now [reads only the tables that it names](../catalog-per-table.md), which removes that cost.

**Test.** `MongoInferredScopeTest.waitsForASlowDiscoveryOfANewCollection`.
