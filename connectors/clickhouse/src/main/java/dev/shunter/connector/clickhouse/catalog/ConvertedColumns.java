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
  private static final Pattern USING_LIST = Pattern.compile(" USING \\(((?:[^)`]++|`[^`]*`)*)");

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
                        ? mayJoinUsing(reader, column)
                            || !resolver.hasResultType(reader, column, typeName, dependencies)
                        : resolver.listTargets(reader).stream()
                            .anyMatch(target -> target.hasOtherType(column, typeName))));
  }

  /** Such a join converts {@code column} to the common type of its inputs. */
  private static boolean mayJoinUsing(TableDefinition view, String column) {
    return view.query().contains(" NATURAL ")
        || USING_LIST
            .matcher(view.query())
            .results()
            .flatMap(list -> NativeType.splitArguments(list.group(1)).stream())
            .map(TableDefinition::unquoteName)
            .anyMatch(column::equals);
  }
}
