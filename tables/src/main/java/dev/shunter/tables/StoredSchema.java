package dev.shunter.tables;

import dev.shunter.catalog.store.CatalogSection;
import dev.shunter.cluster.Protocol;
import java.time.Instant;

/** A schema of CREATE SCHEMA, which is listed even while it is empty. Its name is its key. */
record StoredSchema(Instant createdAt) {
  static final CatalogSection<StoredSchema> SECTION =
      new CatalogSection<>("schemas", StoredSchema.class, 1 << 20, Protocol.SAVED_TABLES);
}
