package dev.shunter.connector.sql;

import static java.util.Objects.requireNonNull;

import dev.shunter.connector.sql.SqlExpression.Constant;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.PlanNode.SentTable;
import dev.shunter.core.plan.WindowCall.Frame;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.Vector;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * How one engine spells values and operations so that they have PostgreSQL's semantics. An instance
 * serves one statement. Every method throws {@link UnsupportedPushdownException} for a construct
 * without an exact translation. The defaults are standard SQL.
 */
public abstract class SqlDialect {
  private final Placeholders placeholders = new Placeholders();

  /** The columns that lateral joins pass to their subqueries, by parameter index. */
  final Map<Integer, SqlExpression> correlatedValues = new HashMap<>();

  /** A FROM item with its alias, and the value of each of its columns. */
  public record Relation(String fromItem, List<SqlExpression> columns) {}

  protected final Placeholders getPlaceholders() {
    return placeholders;
  }

  /** Converts a column that is stored as {@code storageType} to the canonical form of its type. */
  protected abstract SqlExpression readColumn(String text, String storageType, Type type);

  protected abstract SqlExpression translateConstant(Constant constant, Type type);

  protected abstract SqlExpression translateCall(
      String name, List<SqlExpression> arguments, Type type);

  protected abstract SqlExpression translateCast(SqlExpression operand, Type type);

  protected abstract SqlExpression translateArrayComparison(
      ComparisonOperator operator, boolean isAll, SqlExpression value, SqlExpression array);

  protected abstract SqlExpression translateArray(List<SqlExpression> elements, Type type);

  /** Translates an aggregate, or a window function if the call has an OVER clause. */
  protected abstract SqlExpression translateAggregation(Aggregation call);

  protected abstract Relation translateSentTable(SentTable table, String alias);

  /** Returns the LIMIT and OFFSET clauses, each with a leading space. */
  protected abstract String formatLimit(SqlExpression count, SqlExpression offset);

  /** Formats a constant that limits a result or a window frame. */
  protected abstract String formatRowCount(SqlExpression rowCount);

  /**
   * Translates an expression together with a call among its operands, or returns null if each is to
   * be translated by itself.
   */
  protected @Nullable SqlExpression translateNestedCall(
      Expression expression, Function<Expression, SqlExpression> translator) {
    return null;
  }

  protected SqlExpression translateParameter(int index, Type type) {
    return translateConstant(new Constant(null, false, index), type);
  }

  protected SqlExpression translateComparison(
      ComparisonOperator operator, SqlExpression left, SqlExpression right) {
    return formatComparison(operator, left.text(), right.text());
  }

  /** Compares a timestamp, read in the session's time zone, with a timestamp with time zone. */
  protected SqlExpression compareLocalTime(
      ComparisonOperator operator, SqlExpression local, SqlExpression instant) {
    return translateComparison(operator, translateCast(local, Type.TIMESTAMPTZ), instant);
  }

  /** Returns an output of a view's barrier in a form that has no statistics in the engine. */
  protected SqlExpression hideStatistics(SqlExpression value) {
    return value;
  }

  /** Converts the alternatives of a CASE, COALESCE or UNION to one type of the engine. */
  protected List<SqlExpression> unifyValues(List<SqlExpression> values, Type type) {
    return values.stream().map(value -> value.withType(type)).toList();
  }

  protected String quoteIdentifier(String name) {
    return SqlText.quoteIdentifier(name);
  }

  protected SqlTable getSqlTable(Table table) {
    return (SqlTable) requireNonNull(table.handle());
  }

  /** Returns the operator that tests whether a subquery contains a value of {@code type}. */
  protected String formatMembershipOperator(Type type) {
    return "IN";
  }

  /** Returns the FROM item of a scan, with {@code alias}. */
  protected String formatScan(Scan scan, SqlTable table, String alias) {
    return table.sqlName() + " AS " + alias;
  }

  /** Returns the conditions that the connector adds to a scan. */
  protected List<String> getScanConditions(Scan scan, String alias) {
    return List.of();
  }

  /** Returns {@code key} in the form to group, partition or deduplicate by. */
  protected SqlExpression prepareGroupKey(SqlExpression key) {
    return key;
  }

  /** Throws unless a hash join on {@code key} matches exactly the values that are equal. */
  protected void checkJoinKey(SqlExpression key) {}

  /** Tests whether the translation of IS NOT DISTINCT FROM on these types allows a hash join. */
  protected boolean canHashNullSafeKey(Type left, Type right) {
    return true;
  }

  /** Throws unless the engine has this kind of window frame. */
  protected void checkFrame(Frame frame) {}

  /** Throws unless the engine can plan a conjunction of this length. */
  protected void checkConjunctCount(int conjunctCount) {}

  /** Returns {@code value} in a form that an outer join replaces with NULL. */
  protected SqlExpression prepareNullPadding(SqlExpression value) {
    return value;
  }

  /** Tests whether an outer join replaces {@code value} with NULL also in a merged subquery. */
  protected boolean isPaddedWhenMerged(SqlExpression value) {
    return true;
  }

  protected String formatSortKey(SqlExpression key, boolean isDescending, boolean isNullsFirst) {
    return formatOrdering(key.text(), isDescending, isNullsFirst);
  }

  /** Returns the select-list item that delivers {@code value} to the connector's decoder. */
  protected String formatOutput(SqlExpression value) {
    return value.text();
  }

  /**
   * Tests whether the engine's errors are reported to the client. Then a filter that can fail is
   * placed above an OFFSET 0 subquery, into which the engine does not push it. Otherwise, the
   * connector turns every evaluation error into a rejection, and Shunter evaluates the expression.
   */
  protected boolean isEvaluationErrorReported() {
    return false;
  }

  /**
   * Tests whether subqueries may be correlated. If not, every join needs an equality, and semi and
   * anti joins use the engine's own join kinds.
   */
  protected boolean isCorrelationSupported() {
    return true;
  }

  /**
   * Returns a condition that an index can serve, and that is true wherever {@code conjunct} is; or
   * null if the translation of {@code conjunct} needs none.
   */
  protected @Nullable String findIndexCondition(
      Expression conjunct, Function<Expression, SqlExpression> translator) {
    return null;
  }

  /** Tests whether HAVING can repeat the expression of a group key. */
  protected boolean isHavingSupported() {
    return true;
  }

  protected boolean isFullJoinSupported() {
    return true;
  }

  /** Tests whether the engine runs a lateral subquery as an index search for each outer row. */
  protected boolean isLateralSupported() {
    return true;
  }

  /** Tests whether a correlated IN subquery yields NULL for exactly the right outer rows. */
  protected boolean isCorrelatedInExact() {
    return true;
  }

  protected static SqlExpression formatComparison(
      ComparisonOperator operator, String left, String right) {
    return SqlExpression.createPredicate(
        "(" + left + " " + operator.getSymbol() + " " + right + ")");
  }

  protected static String formatOrdering(String key, boolean isDescending, boolean isNullsFirst) {
    return key + (isDescending ? " DESC" : "") + (isNullsFirst ? " NULLS FIRST" : " NULLS LAST");
  }

  /** Returns the boxed values of one column of a sent table. */
  protected static List<@Nullable Object> readSentColumn(
      FragmentArguments arguments, int tableIndex, int columnIndex) {
    List<@Nullable Object> values = new ArrayList<>();
    for (Batch batch : arguments.tables().get(tableIndex)) {
      Vector column = batch.getColumn(columnIndex);
      for (int row = 0; row < batch.rowCount(); row++) {
        values.add(column.getValue(row));
      }
    }
    return values;
  }
}
