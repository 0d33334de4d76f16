package dev.shunter.connector.clickhouse.catalog;

import dev.shunter.connector.clickhouse.format.NativeType;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Finds the columns that a relation converts from another type. ClickHouse applies an index hint to
 * the key of the table below without that conversion.
 */
final class ConvertedColumns {
  /** ClickHouse stores the list of a view's USING clause in parentheses. */
  private static final Pattern USING_START = Pattern.compile(" USING \\(");

  private static final Pattern IDENTIFIER = Pattern.compile(TableDefinition.IDENTIFIER);

  private ConvertedColumns() {}

  /**
   * @param typeNames by column of {@code relation}
   */
  static Set<String> findColumns(
      TableDefinition relation, Map<String, String> typeNames, TableResolver resolver) {
    if (!(resolver.listDependencies(relation) instanceof List<TableDefinition> dependencies)) {
      return typeNames.keySet();
    }
    return typeNames.entrySet().stream()
        .filter(column -> isConverted(column.getKey(), column.getValue(), dependencies, resolver))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  /** Only its query's result type shows from which of its tables a view takes {@code column}. */
  private static boolean isConverted(
      String column, String typeName, List<TableDefinition> dependencies, TableResolver resolver) {
    if (dependencies.stream().skip(1).noneMatch(input -> input.hasOtherType(column, typeName))) {
      return false;
    }
    return dependencies.stream()
        .filter(reader -> reader.isView() || TableResolver.isForwarding(reader))
        .filter(reader -> reader.hasColumn(column))
        .anyMatch(
            reader ->
                reader.hasOtherType(column, typeName)
                    || (reader.isView()
                        ? (typeName.contains("DateTime") && mayJoinUsing(reader, column))
                            || !resolver.hasResultType(reader, column, typeName, dependencies)
                        : resolver.listTargets(reader).stream()
                            .anyMatch(target -> target.hasOtherType(column, typeName))));
  }

  /**
   * Such a join converts {@code column} to the common type of its inputs. That changes no value,
   * except that a date becomes midnight in the other input's time zone.
   */
  private static boolean mayJoinUsing(TableDefinition view, String column) {
    String query = view.query();
    return query.contains(" NATURAL ")
        || USING_START
            .matcher(query)
            .results()
            .flatMap(start -> NativeType.splitArguments(query.substring(start.end())).stream())
            .flatMap(element -> IDENTIFIER.matcher(element).results())
            .anyMatch(name -> TableDefinition.unquoteName(name.group()).equals(column));
  }
}
