package dev.shunter.tables;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.collect.Lists;
import dev.shunter.core.catalog.ColumnCollation;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.catalog.TableConstraint;
import dev.shunter.core.catalog.TableDetails;
import dev.shunter.core.type.Types;
import dev.shunter.sql.TableCommand.Identity;
import dev.shunter.sql.TableCommand.Index;
import dev.shunter.sql.TableCommand.IndexKind;
import dev.shunter.tables.TableDefinition.ColumnDefinition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * A definition in the catalog's terms. Each change of one table builds a catalog of all of them.
 */
record TableDescription(
    List<TableColumn> columns,
    List<Integer> primaryKey,
    Map<String, ColumnCollation> collationsByColumn,
    TableDetails details) {
  private static final LoadingCache<TableDefinition, TableDescription> CACHE =
      Caffeine.newBuilder().executor(Runnable::run).weakKeys().build(TableDescription::create);

  static TableDescription getFor(TableDefinition definition) {
    return CACHE.get(definition);
  }

  private static TableDescription create(TableDefinition definition) {
    return new TableDescription(
        List.copyOf(
            Lists.transform(
                definition.columns(),
                column -> new TableColumn(column.name(), column.type(), !column.isNotNull()))),
        definition.indexes().stream()
            .filter(index -> index.kind() == IndexKind.PRIMARY_KEY)
            .flatMap(index -> definition.findColumnIndexes(index).stream())
            .toList(),
        definition.columns().stream()
            .filter(column -> !column.collation().equals(ColumnCollation.DEFAULT))
            .collect(Collectors.toMap(ColumnDefinition::name, ColumnDefinition::collation)),
        createDetails(definition));
  }

  private static TableDetails createDetails(TableDefinition definition) {
    Map<String, TableDetails.ColumnDetails> columns = new HashMap<>();
    for (ColumnDefinition column : definition.columns()) {
      String identityCode =
          switch (column.identity()) {
            case Identity.NONE -> "";
            case Identity.SERIAL, Identity.BY_DEFAULT -> "d";
            case Identity.ALWAYS -> "a";
          };
      columns.put(
          column.name(),
          new TableDetails.ColumnDetails(
              null, column.findDefaultText(), identityCode, Types.getTypeModifier(column.type())));
    }
    return new TableDetails(
            null,
            columns,
            definition.listKeys().stream().map(TableDescription::describeKey).toList())
        .withComments(definition.comments());
  }

  private static TableConstraint describeKey(Index key) {
    return new TableConstraint(
        key.name(),
        key.columnNames(),
        false,
        false,
        key.kind() == IndexKind.PRIMARY_KEY
            ? new TableConstraint.PrimaryKey()
            : new TableConstraint.UniqueKey(
                key.areNullsDistinct(), key.kind() == IndexKind.UNIQUE_INDEX));
  }
}
