# REV4: any change of the catalog discards all plans

**Found by.** A review of the code.

**Symptom.** After one `CREATE VIEW` or one new table, every planner compiles and plans each template again. The cost was not measured.

**Cause.** `TemplateEnvironment` contains the version of the whole catalog, and `Planner` keys its plans by the template's identity.

**Fix.** A template records its look-ups in the catalog, as a view's cached columns do. After a change, `TemplateCache` reuses it if they all have the same results,
and if its tables are the same instances. Cached plans hold the fragments of one connector, so an equal table of a replaced connector must not count.

**Open.** A discovery that changes any table of a backend creates all of that backend's tables anew, so their templates are still compiled again.

**Tests.** `TemplateCacheTest.keepsATemplateAfterAnUnrelatedChangeOfTheCatalog`. `CatalogReuseTest` is an expected failure.
