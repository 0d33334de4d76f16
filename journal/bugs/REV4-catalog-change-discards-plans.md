# REV4: any change of the catalog discards all plans

**Found by.** A review of the code.

**Symptom.** After one `CREATE VIEW` or one new table, every planner compiles and plans each template again. The cost was not measured.

**Cause.** `TemplateEnvironment` contains the version of the whole catalog, and `Planner` keys its plans by the template's identity.

**Fix.** A template records its look-ups in the catalog, as a view's cached columns do, and serves every catalog in which they have equal results.
Cached plans hold the fragments of one connector, so replacing a connector still discards all templates. See [definitions per table](../catalog-per-table.md#templates).

**Tests.** `TemplateCacheTest.keepsATemplateAfterAnUnrelatedChangeOfTheCatalog` and `CatalogReuseTest`.
