# LIM28: `pg_get_viewdef` returned a later definition than the one that ran

**Found by.** A review of the fix of [CORE53](CORE53-catalog-functions-read-several-catalogs.md).

**Symptom.** A volatile query read a view, which was replaced meanwhile. It returned the old view's row beside the new view's text.

**Cause.** A try kept the catalog that its first catalog function had read, which can be later than that of its analysis.

**Fix.** A try reads the catalog of its analysis. A session keeps that catalog until the end of the request.

**Test.** `CreateViewTest.returnsTheDefinitionOfTheViewThatTheQueryReads`.
