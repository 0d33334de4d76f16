package dev.shunter.connector.neo4j;

import dev.shunter.connector.neo4j.schema.CypherNames;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.NativeFragment;
import dev.shunter.core.connector.NativeQuery;
import dev.shunter.core.connector.NativeRowWriter;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.vector.BatchSink;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs a native query in an auto-commit transaction with the access mode READ. */
final class NativeStatements {
  /** Neo4j counts these as reads, though they open files and URLs or reach other sessions. */
  private static final Pattern FORBIDDEN_OPERATOR = Pattern.compile("(LoadCSV|Show|Terminate).*");

  private NativeStatements() {}

  static void runQuery(
      StatementRunner runner,
      NativeFragment fragment,
      FragmentArguments arguments,
      BatchSink sink) {
    NativeQuery query = fragment.query();
    List<@Nullable Object> values = query.getArgumentValues(arguments.context());
    Map<String, @Nullable Object> parameters = new HashMap<>();
    for (int index = 0; index < values.size(); index++) {
      parameters.put(
          Integer.toString(index + 1),
          NativeValues.encodeArgument(
              query, query.arguments().get(index).type(), values.get(index)));
    }
    String text =
        "CALL () { %s } RETURN %s"
            .formatted(
                query.getSubqueryText(),
                query.columns().stream()
                    .map(column -> CypherNames.quoteName(column.name()))
                    .collect(Collectors.joining(", ")));
    requireReadOnlyPlan(
        query, runner.runNativeStatement("EXPLAIN " + text, parameters, (_, _) -> {}));
    NativeRowWriter writer = new NativeRowWriter(fragment, arguments.context(), sink);
    runner.runNativeStatement(
        text,
        parameters,
        (row, _) -> writer.appendRow(index -> NativeValues.formatValue(row.get(index))));
    writer.finish();
  }

  /** The access mode refuses writes to the graph, but permits procedures of the mode DBMS. */
  private static void requireReadOnlyPlan(NativeQuery query, Map<?, ?> summary) {
    if (!"r".equals(summary.get("type")) || !(summary.get("plan") instanceof Map<?, ?> plan)) {
      throw NativeQuery.createFailure(
          SqlState.READ_ONLY_SQL_TRANSACTION,
          query.backend(),
          "Neo4j does not classify it as read-only");
    }
    requireAllowedOperators(query, plan);
  }

  private static void requireAllowedOperators(NativeQuery query, Map<?, ?> operator) {
    String name = String.valueOf(operator.get("operatorType")).replaceFirst("@.*", "");
    if (FORBIDDEN_OPERATOR.matcher(name).matches()) {
      throw NativeQuery.createFailure(
          SqlState.INSUFFICIENT_PRIVILEGE,
          query.backend(),
          "the operator " + name + " is not allowed");
    }
    if (operator.get("children") instanceof List<?> children) {
      children.forEach(child -> requireAllowedOperators(query, (Map<?, ?>) child));
    }
  }
}
