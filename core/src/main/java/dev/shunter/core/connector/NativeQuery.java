package dev.shunter.core.connector;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.type.Type;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A call of {@code BACKEND.native_query}, as the handle of the table that it returns.
 *
 * @param text in the backend's own language
 * @param arguments each is a literal, or a parameter that is constant during an execution
 * @param viewOwner the account whose created view has the call, or null
 * @param isInConfiguredView whether the operator has written the call, which then needs no grant
 */
public record NativeQuery(
    String backend,
    String text,
    List<Expression> arguments,
    List<TableColumn> columns,
    @Nullable String viewOwner,
    boolean isInConfiguredView)
    implements Table.Unprobed {
  public static final String FUNCTION_NAME = "native_query";

  /** Explains a syntax error in a text that the backend would accept as a statement. */
  public static final String SYNTAX_HINT =
      "The text runs as a subquery, so it must be one SELECT, with nothing after a semicolon.";

  /** Returns null unless {@code node} is the scan of a native query. */
  public static @Nullable NativeQuery findQuery(PlanNode node) {
    return node instanceof PlanNode.Scan scan && scan.table().handle() instanceof NativeQuery query
        ? query
        : null;
  }

  /** Tests whether {@code plan} scans a native query, outside the fragment of any Remote. */
  public static boolean containsQuery(PlanNode plan) {
    for (PlanNode child : Plans.getChildren(plan)) {
      if (containsQuery(child)) {
        return true;
      }
    }
    return findQuery(plan) != null;
  }

  public Table createTable() {
    return new Table(backend, backend, FUNCTION_NAME, columns, List.of(), List.of(), this);
  }

  /** PostgreSQL assumes the same for a set-returning function. */
  @Override
  public double getAssumedRowCount() {
    return 1000;
  }

  /** Returns the text without a final semicolon, and with a line break that ends a comment. */
  public String getSubqueryText() {
    return text.replaceFirst(";\\s*+\\z", "") + "\n";
  }

  public List<@Nullable Object> getArgumentValues(EvaluationContext context) {
    List<@Nullable Object> values = new ArrayList<>(arguments.size());
    for (Expression argument : arguments) {
      values.add(
          argument instanceof Expression.Parameter parameter
              ? context.parameters().get(parameter.index())
              : ((Expression.Literal) argument).value());
    }
    return values;
  }

  /** Creates the error for a query that the backend has refused, or that has failed there. */
  public static SqlException createFailure(SqlState state, String backend, String reason) {
    return new SqlException(
        state, "the native query in backend \"%s\" failed: %s".formatted(backend, reason));
  }

  public SqlException createSideEffectError(String functionName) {
    return createFailure(
        SqlState.READ_ONLY_SQL_TRANSACTION,
        backend,
        "it names the function \"" + functionName + "\", which can have side effects");
  }

  public SqlException createUnsupportedArgument(Type type) {
    return SqlException.createUnsupported(
            "a parameter of type %s in a native query of backend \"%s\"".formatted(type, backend))
        .withHint("Cast the value to text.");
  }
}
