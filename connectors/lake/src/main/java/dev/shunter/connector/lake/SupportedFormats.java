package dev.shunter.connector.lake;

import dev.shunter.connector.lake.delta.DeltaLog;
import dev.shunter.connector.lake.iceberg.DualFormatLog;
import dev.shunter.connector.lake.iceberg.IcebergCatalog;
import dev.shunter.connector.lake.iceberg.IcebergLog;
import dev.shunter.connector.lake.table.TableFormat;
import dev.shunter.connector.lake.table.TableLog;
import dev.shunter.connector.lake.table.TableLogs;
import dev.shunter.connector.lake.table.UnservedTableException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Delta Lake tables by path, and Iceberg tables from {@code catalog} or else by path. */
record SupportedFormats(@Nullable IcebergCatalog catalog, boolean assumesCommitted)
    implements TableLogs {
  @Override
  public @Nullable TableLog openLog(TableFormat.Root root, boolean hasIcebergMetadata) {
    return switch (root.format()) {
      case DELTA ->
          hasIcebergMetadata
              ? new DualFormatLog(new DeltaLog(root.prefix()), new IcebergLog(root.prefix(), true))
              : new DeltaLog(root.prefix());
      case ICEBERG -> catalog == null ? new IcebergLog(root.prefix(), assumesCommitted) : null;
      default -> throw new UnservedTableException(root.format().describeRefusal());
    };
  }

  @Override
  public Map<String, TableLog> listCatalogTables() {
    return catalog == null ? Map.of() : catalog.listTables();
  }
}
