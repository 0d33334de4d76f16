package dev.shunter.sql.rewrite;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expression.Cast;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.function.Volatility;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Expand;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.PlanNode.Sort;
import dev.shunter.core.plan.PlanNode.Union;
import dev.shunter.core.plan.PlanNode.Window;
import dev.shunter.core.plan.PlanNode.With;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.plan.WindowCall;
import dev.shunter.core.type.Interval;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import dev.shunter.sql.algebra.PlanExpressions;
import dev.shunter.sql.algebra.ViewBarriers;
import dev.shunter.sql.parameter.ParameterTable;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Refuses a closed view in which a setting of the reader, other than through {@code
 * current_setting}, could decide whether a hidden row reaches an operation that fails. A view that
 * depends on the time zone is served in UTC only, which leaves the reader no choice.
 */
final class ClosedViewSettings {
  /** The functions that read {@code search_path} or {@code client_encoding}. */
  private static final Pattern SETTING_FUNCTION =
      Pattern.compile(
          "current_schemas?|pg_client_encoding|to_reg\\w+|pg_\\w+_is_visible|format_type|pg_get_(\\w+def|expr|serial_sequence)");

  /** These use {@code search_path} unless they get the object's OID. */
  private static final Pattern PRIVILEGE_FUNCTION =
      Pattern.compile("has_(table|column|any_column|sequence|function|type)_privilege");

  /** The tables of {@code pg_catalog} whose values a session chooses. */
  private static final Set<String> SESSION_TABLE_NAMES =
      Set.of("pg_settings", "pg_stat_activity", "pg_prepared_statements", "pg_cursors");

  private static final List<TypeKind> TEMPORAL_KINDS =
      List.of(TypeKind.DATE, TypeKind.TIME, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ);

  /** The meaning of an abbreviation can depend on the session's time zone. */
  private static final Pattern ZONE_NAME = Pattern.compile("(?i)UTC|.+/.+");

  /** Excludes words such as "today". */
  private static final Pattern NUMERIC_DATE_TIME = Pattern.compile("[\\d :.T-]+");

  private static final Pattern TIMESTAMP_WITH_OFFSET =
      Pattern.compile("[\\d-]+[ T]\\d+:[\\d:.]+ ?(Z|UTC|[+-][\\d:]+)");

  /** The text of these depends on {@code search_path}. */
  private static final List<TypeKind> OBJECT_NAME_KINDS =
      List.of(TypeKind.REGCLASS, TypeKind.REGTYPE, TypeKind.REGPROC);

  private final ParameterTable parameters;
  private final boolean isUtc;

  private ClosedViewSettings(ParameterTable parameters, boolean isUtc) {
    this.parameters = parameters;
    this.isUtc = isUtc;
  }

  /**
   * Raises 42501 if {@code plan} has such a view.
   *
   * @param isUtc whether the session's time zone is UTC
   */
  static void checkPlan(PlanNode plan, ParameterTable parameters, boolean isUtc) {
    ClosedViewSettings check = new ClosedViewSettings(parameters, isUtc);
    Plans.visitAll(
        plan,
        node -> {
          if (ViewBarriers.isClosedBarrier(node)) {
            Plans.getChildren(node).forEach(check::checkConditions);
          }
        });
  }

  /** Skips the operators above all conditions, which see only visible rows. */
  private void checkConditions(PlanNode node) {
    switch (node) {
      case Project _, Aggregate _, Window _, Sort _, Union _ ->
          Plans.getChildren(node).forEach(this::checkConditions);
      case With(_, var definition, var body) -> {
        Plans.visitAll(definition, this::checkOperator);
        checkConditions(body);
      }
      default -> Plans.visitAll(node, this::checkOperator);
    }
  }

  private void checkOperator(PlanNode node) {
    if (node instanceof Scan scan
        && scan.table().schema().equals("pg_catalog")
        && SESSION_TABLE_NAMES.contains(scan.table().name())) {
      throw createRefusal(scan.table().name(), "");
    }
    List<Expression> expressions = PlanExpressions.getOwn(node);
    if (containsMatch(expressions, ClosedViewSettings::readsOtherSetting)) {
      throw createRefusal("search_path or client_encoding", "");
    }
    if (!isUtc
        && (readsTimeZoneItself(node)
            || containsMatch(expressions, ClosedViewSettings::readsTimeZone))) {
      throw createRefusal("TimeZone", "SET TimeZone = 'UTC', AT TIME ZONE in the view, ");
    }
  }

  private boolean containsMatch(List<Expression> expressions, Predicate<Expression> condition) {
    Predicate<Expression> derivedCondition =
        node ->
            condition.test(node)
                || (parameters.findDerivation(node) instanceof Expression source
                    && containsMatch(List.of(source), condition));
    return expressions.stream().anyMatch(each -> Expressions.containsMatch(each, derivedCondition));
  }

  private static boolean readsOtherSetting(Expression node) {
    return (node instanceof Call(var function, var arguments, _)
            && (SETTING_FUNCTION.matcher(function.getName()).matches()
                || (PRIVILEGE_FUNCTION.matcher(function.getName()).matches()
                    && Types.isString(getPrivilegeObject(function.getName(), arguments).type()))))
        || isStableOver(node, OBJECT_NAME_KINDS);
  }

  private static Expression getPrivilegeObject(String functionName, List<Expression> arguments) {
    return arguments.get(arguments.size() - (functionName.equals("has_column_privilege") ? 3 : 2));
  }

  private static boolean readsTimeZone(Expression node) {
    boolean isIndependent =
        switch (node) {
          case Call call -> ignoresTimeZone(call);
          case Cast(Literal(String text, _), var type) ->
              (type.containsKind(TypeKind.TIMESTAMPTZ) ? TIMESTAMP_WITH_OFFSET : NUMERIC_DATE_TIME)
                  .matcher(text)
                  .matches();
          default -> false;
        };
    return !isIndependent && isStableOver(node, TEMPORAL_KINDS);
  }

  /** Recognizes the calls of stable functions whose arguments leave the session's zone unused. */
  private static boolean ignoresTimeZone(Call call) {
    List<Expression> arguments = call.arguments();
    return switch (call.function().getName()) {
      case "timezone" -> isZoneName(arguments.getFirst());
      case "date_trunc", "date_add", "date_subtract", "make_timestamptz" ->
          isZoneName(arguments.getLast());
      case "+", "-" -> arguments.stream().anyMatch(ClosedViewSettings::isFixedDuration);
      case "extract", "date_part" ->
          arguments.getFirst() instanceof Literal(String field, _)
              && field.equalsIgnoreCase("epoch");
      case "age" -> false;
      default ->
          TEMPORAL_KINDS.stream().noneMatch(call.type()::containsKind)
              && arguments.stream()
                  .noneMatch(each -> each.type().containsKind(TypeKind.TIMESTAMPTZ));
    };
  }

  private static boolean isZoneName(Expression argument) {
    return argument instanceof Literal(String zone, _) && ZONE_NAME.matcher(zone).matches();
  }

  private static boolean isFixedDuration(Expression argument) {
    return argument instanceof Literal(Interval interval, _)
        && interval.months() == 0
        && interval.days() == 0;
  }

  /** Tests whether {@code node} itself is stable, and takes or returns one of {@code kinds}. */
  private static boolean isStableOver(Expression node, List<TypeKind> kinds) {
    List<Expression> operands = Expressions.getChildren(node);
    Stream<Type> types = Stream.concat(Stream.of(node), operands.stream()).map(Expression::type);
    return (node instanceof Call || node instanceof Cast)
        && !operands.isEmpty()
        && types.anyMatch(type -> kinds.stream().anyMatch(type::containsKind))
        && ExpressionProperties.getVolatility(
                Expressions.mapChildren(node, operand -> new Literal(null, operand.type())))
            == Volatility.STABLE;
  }

  /** These operators print an instant, or add an interval to one. */
  private static boolean readsTimeZoneItself(PlanNode node) {
    return switch (node) {
      case Aggregate aggregate ->
          aggregate.calls().stream()
              .anyMatch(call -> printsInstant(call.function().getName(), call.arguments()));
      case Window window ->
          window.calls().stream()
              .anyMatch(
                  call ->
                      printsInstant(call.name(), call.arguments())
                          || (hasRangeOffset(call.frame())
                              && hasInstant(List.of(window.ordering().getFirst().column()))));
      case Expand expand ->
          expand.generators().stream()
              .anyMatch(
                  each ->
                      !each.function().getName().equals("unnest") && hasInstant(each.outputs()));
      default -> false;
    };
  }

  private static boolean hasRangeOffset(WindowCall.Frame frame) {
    return frame.unit() == WindowCall.Unit.RANGE
        && (frame.start().value() != null || frame.end().value() != null);
  }

  private static boolean printsInstant(String aggregateName, List<Column> arguments) {
    return aggregateName.startsWith("json") && hasInstant(arguments);
  }

  private static boolean hasInstant(List<Column> columns) {
    return columns.stream().anyMatch(column -> column.type().containsKind(TypeKind.TIMESTAMPTZ));
  }

  private static SqlException createRefusal(String settingName, String specificRemedies) {
    return new SqlException(
        SqlState.INSUFFICIENT_PRIVILEGE,
        ("permission denied for a view whose conditions depend on %s, since it can fail on a row that it hides;"
                + " this needs %sgrants on the view's tables, or the view option security_barrier = false")
            .formatted(settingName, specificRemedies));
  }
}
