package dev.shunter.planner.estimation;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.type.Type;
import dev.shunter.model.Hashes;
import dev.shunter.model.TableStatistics;
import dev.shunter.model.TableStatistics.ColumnStatistics;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The table column from which a plan's column takes its values. */
public record ColumnOrigin(Table table, int columnIndex, long tableKey, long nameHash) {
  public static ColumnOrigin create(Table table, int columnIndex) {
    return new ColumnOrigin(
        table,
        columnIndex,
        Hashes.hashText(table.getQualifiedName()),
        Hashes.hashText(table.columns().get(columnIndex).name()));
  }

  /** Tests whether a type's values are integers, dates or timestamps. */
  public static boolean isOrdinal(Type type) {
    return switch (type.kind()) {
      case SMALLINT, INTEGER, BIGINT, DATE, TIMESTAMP, TIMESTAMPTZ -> true;
      default -> false;
    };
  }

  public TableColumn getColumn() {
    return table.columns().get(columnIndex);
  }

  public boolean isUnique() {
    return table.primaryKey().equals(List.of(columnIndex));
  }

  /** Tests whether the backend can find rows by this column without reading the whole table. */
  public boolean isIndexed() {
    return (!table.primaryKey().isEmpty() && table.primaryKey().getFirst() == columnIndex)
        || table.accessPaths().stream().anyMatch(path -> path.getFirst() == columnIndex);
  }

  boolean isClustered(EstimationContext estimation) {
    ColumnStatistics statistics = findStatistics(estimation);
    return statistics != null && statistics.isClustered();
  }

  @Nullable ColumnStatistics findStatistics(EstimationContext estimation) {
    TableStatistics statistics = estimation.model().tables().find(tableKey);
    return statistics == null ? null : statistics.findColumn(nameHash);
  }
}
