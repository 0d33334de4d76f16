package dev.shunter.core.catalog;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the system catalogs list about a table beyond its columns' types. No plan depends on it.
 *
 * @param columns by name, for the columns whose details are not {@link ColumnDetails#NONE}
 */
public record TableDetails(
    @Nullable String comment,
    Map<String, ColumnDetails> columns,
    List<TableConstraint> constraints) {
  public static final TableDetails NONE = new TableDetails(null, Map.of(), List.of());

  /** A {@link Table#handle} of an engine that has such details. */
  public interface Source {
    TableDetails details();
  }

  /**
   * The details of one column.
   *
   * @param defaultExpression the SQL text of the default
   * @param identityCode as {@code pg_attribute.attidentity}
   * @param typeModifier the declared {@code atttypmod}, or -1. Unlike a type, it can have an
   *     interval's fields and a negative scale.
   */
  public record ColumnDetails(
      @Nullable String comment,
      @Nullable String defaultExpression,
      String identityCode,
      int typeModifier) {
    public static final ColumnDetails NONE = new ColumnDetails(null, null, "", -1);
  }

  public static TableDetails getFrom(Table table) {
    return table.handle() instanceof Source source ? source.details() : NONE;
  }

  /** Returns these details with {@code comments}, which are keyed as in {@link View#comments}. */
  public TableDetails withComments(Map<String, String> comments) {
    Map<String, ColumnDetails> commented = new HashMap<>(columns);
    comments.forEach(
        (name, text) -> {
          ColumnDetails column = getColumn(name);
          commented.put(
              name,
              new ColumnDetails(
                  text, column.defaultExpression, column.identityCode, column.typeModifier));
        });
    commented.remove("");
    return new TableDetails(comments.get(""), commented, constraints);
  }

  /** Returns the declared constraints, and {@link Table#primaryKey} if it has no declared name. */
  public static List<TableConstraint> listConstraints(Table table) {
    List<TableConstraint> constraints = new ArrayList<>(getFrom(table).constraints);
    if (!table.primaryKey().isEmpty()
        && constraints.stream()
            .noneMatch(each -> each.rule() instanceof TableConstraint.PrimaryKey)) {
      List<String> columnNames =
          table.primaryKey().stream().map(index -> table.columns().get(index).name()).toList();
      constraints.add(
          new TableConstraint(
              table.name() + "_pkey", columnNames, false, false, new TableConstraint.PrimaryKey()));
    }
    return constraints;
  }

  public ColumnDetails getColumn(String name) {
    return columns.getOrDefault(name, ColumnDetails.NONE);
  }
}
