package dev.shunter.tables;

import com.google.common.base.Strings;
import dev.shunter.core.catalog.ColumnCollation;
import dev.shunter.core.catalog.View;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.text.Quoting;
import dev.shunter.core.type.Type;
import dev.shunter.pgwire.ResultColumn;
import dev.shunter.sql.RelationName;
import dev.shunter.sql.TableCommand.CommitAction;
import dev.shunter.sql.TableCommand.Identity;
import dev.shunter.sql.TableCommand.Index;
import dev.shunter.sql.TableCommand.IndexKind;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The structure of a created table.
 *
 * @param id distinguishes the table from all others, also those of the same name
 * @param comments as in {@link View#comments}
 * @param materialization null unless this is a materialized view
 */
record TableDefinition(
    String id,
    RelationName name,
    String owner,
    List<ColumnDefinition> columns,
    List<Index> indexes,
    List<Check> checks,
    CommitAction commitAction,
    @Nullable Materialization materialization,
    Map<String, String> comments) {
  private static final int PART_BYTE_COUNT = 256;

  record ColumnDefinition(
      String name,
      Type type,
      boolean isNotNull,
      @Nullable StoredExpression defaultValue,
      Identity identity,
      ColumnCollation collation) {
    ColumnDefinition(String name, Type type, boolean isNotNull) {
      this(name, type, isNotNull, null, Identity.NONE, ColumnCollation.getDefault(type));
    }

    static ColumnDefinition createFromResult(String name, ResultColumn source, boolean isNotNull) {
      if (source.collation().name().isEmpty()) {
        throw new SqlException(
                SqlState.INDETERMINATE_COLLATION,
                "no collation was derived for column \"%s\" with collatable type %s"
                    .formatted(name, source.type()))
            .withHint("Use the COLLATE clause to set the collation explicitly.");
      }
      return new ColumnDefinition(
          name, source.type(), isNotNull, null, Identity.NONE, source.collation());
    }

    ColumnDefinition withNotNull() {
      return new ColumnDefinition(name, type, true, defaultValue, identity, collation);
    }

    @Nullable String findDefaultText() {
      return defaultValue == null ? null : defaultValue.text();
    }
  }

  record Check(String name, StoredExpression condition) {}

  boolean isTemporary() {
    return name.schema().equals(View.TEMPORARY_SCHEMA);
  }

  /** Returns {@code name} as SQL, which is also its key in the catalog. */
  static String quoteName(RelationName name) {
    return Quoting.quoteIdentifier(name.schema()) + "." + Quoting.quoteIdentifier(name.name());
  }

  String quoteName() {
    return quoteName(name);
  }

  List<Type> listTypes() {
    return columns.stream().map(ColumnDefinition::type).toList();
  }

  /** Returns the indexes whose values must be unique. */
  List<Index> listKeys() {
    return indexes.stream().filter(index -> index.kind() != IndexKind.PLAIN_INDEX).toList();
  }

  List<Integer> findColumnIndexes(Index index) {
    List<String> names = columns.stream().map(ColumnDefinition::name).toList();
    return index.columnNames().stream().map(names::indexOf).toList();
  }

  /** Estimates the heap of the definition, and of the session's catalog entry for it. */
  long estimateByteCount() {
    long byteCount = PART_BYTE_COUNT * (8L + columns.size() + indexes.size() + checks.size());
    for (ColumnDefinition column : columns) {
      byteCount += 2L * Strings.nullToEmpty(column.findDefaultText()).length();
    }
    for (Check check : checks) {
      byteCount += 2L * check.condition().text().length();
    }
    return byteCount + 2L * comments.values().stream().mapToLong(String::length).sum();
  }

  TableDefinition withName(RelationName newName) {
    return new TableDefinition(
        id, newName, owner, columns, indexes, checks, commitAction, materialization, comments);
  }

  TableDefinition withOwner(String newOwner) {
    return new TableDefinition(
        id, name, newOwner, columns, indexes, checks, commitAction, materialization, comments);
  }

  TableDefinition withQuery(List<ColumnDefinition> newColumns, Materialization query) {
    return new TableDefinition(
        id, name, owner, newColumns, indexes, checks, commitAction, query, comments);
  }

  TableDefinition withComments(Map<String, String> newComments) {
    return new TableDefinition(
        id, name, owner, columns, indexes, checks, commitAction, materialization, newComments);
  }

  TableDefinition withoutIndex(String indexName) {
    List<Index> retained = indexes.stream().filter(each -> !each.name().equals(indexName)).toList();
    return new TableDefinition(
        id, name, owner, columns, retained, checks, commitAction, materialization, comments);
  }
}
