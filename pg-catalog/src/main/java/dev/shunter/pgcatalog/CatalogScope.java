package dev.shunter.pgcatalog;

import com.google.common.collect.Sets;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.And;
import dev.shunter.core.expression.Expression.ArrayComparison;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expression.Cast;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expression.Or;
import dev.shunter.core.expression.Expression.Parameter;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.function.AsciiOnlyFunction;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.type.TypeKind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a catalog query needs only the rows of discovered schemas from a scan. Such a scan is
 * <i>limited</i>, and so is a column or correlation parameter that identifies only their objects.
 */
final class CatalogScope {
  private static final Pattern SCHEMA_COLUMN = Pattern.compile("nspname|schemaname|.*_schema");
  private static final Pattern OWNER_OID_COLUMN =
      Pattern.compile("oid|.*(relid|namespace|parent|objid|objoid|indid)");
  private static final Pattern LIKE_PREFIX = Pattern.compile("([^%_\\\\]|\\\\.)*+");
  private static final Pattern ANCHORED_NAMES =
      Pattern.compile("\\^\\(([\\w|]+)(?:\\.\\*)?\\)\\$|\\^(\\w+)(?:\\.\\*)?\\$?");

  /** If all {@code premises} are limited, so is {@code conclusion}. */
  private record Rule(Collection<?> premises, Object conclusion) {}

  private final List<@Nullable Object> parameters;
  private final Predicate<Object> isDiscovered;
  private final List<String> missingBackends;

  /**
   * @param isDiscovered tests the name of a schema, or an OID
   */
  CatalogScope(
      List<@Nullable Object> parameters,
      Predicate<Object> isDiscovered,
      List<String> missingBackends) {
    this.parameters = parameters;
    this.isDiscovered = isDiscovered;
    this.missingBackends = missingBackends;
  }

  /** Tests whether every scan of {@code tableName} in {@code plan} is limited. */
  boolean isLimited(PlanNode plan, String tableName) {
    return areScansLimited(plan, tableName, Set.of());
  }

  private boolean areScansLimited(PlanNode plan, String tableName, Set<Object> limitedParameters) {
    List<Rule> rules = new ArrayList<>();
    Plans.visitAll(plan, node -> addRules(node, rules));
    Set<Object> limited = new HashSet<>(limitedParameters);
    for (boolean hasGrown = true; hasGrown; ) {
      hasGrown = false;
      for (Rule rule : rules) {
        hasGrown |= limited.containsAll(rule.premises()) && limited.add(rule.conclusion());
      }
    }
    return checkScans(plan, tableName, limited);
  }

  /** A condition above a LIMIT does not limit the rows that compete for it. */
  private boolean checkScans(PlanNode node, String tableName, Set<Object> limited) {
    return switch (node) {
      case PlanNode.Scan scan -> !scan.table().name().equals(tableName) || limited.contains(scan);
      case PlanNode.Limit limit ->
          areScansLimited(
              limit.input(), tableName, Sets.filter(limited, Integer.class::isInstance));
      default ->
          Plans.getChildren(node).stream().allMatch(child -> checkScans(child, tableName, limited));
    };
  }

  private void addRules(PlanNode node, List<Rule> rules) {
    switch (node) {
      case PlanNode.Scan scan -> addScanRules(scan, rules);
      case PlanNode.Filter filter -> {
        addConditionRules(filter.predicate(), node.columns(), rules);
        addDomainRule(filter, rules);
      }
      case PlanNode.Project project -> {
        for (var assignment : project.assignments()) {
          addEquivalence(assignment.column(), getTerm(assignment.expression()), rules);
          addConstantRule(Stream.of(assignment.expression()), assignment.column(), rules);
        }
      }
      case PlanNode.Values(var columns, var rows) ->
          IntStream.range(0, columns.size())
              .forEach(
                  index ->
                      addConstantRule(
                          rows.stream().map(row -> row.get(index)), columns.get(index), rules));
      case PlanNode.Expand expand ->
          expand.generators().stream()
              .filter(each -> each.function().getName().equals("pg_partition_ancestors"))
              .forEach(
                  each ->
                      addConstantRule(each.arguments().stream(), each.outputs().getFirst(), rules));
      case PlanNode.Join join when join.kind() != JoinKind.FULL -> {
        List<Column> filteredColumns = new ArrayList<>(join.right().columns());
        if (join.kind() == JoinKind.INNER || join.kind() == JoinKind.SEMI) {
          filteredColumns.addAll(join.left().columns());
        }
        addConditionRules(join.condition(), filteredColumns, rules);
        if (join.kind() == JoinKind.SINGLE) {
          addRowTypeRule(join, rules);
        }
      }
      case PlanNode.Apply apply ->
          apply
              .correlation()
              .forEach(each -> rules.add(new Rule(List.of(each.column()), each.parameterIndex())));
      case PlanNode.Union union -> {
        for (int index = 0; index < union.columns().size(); index++) {
          List<Column> sources = new ArrayList<>();
          for (PlanNode input : union.inputs()) {
            sources.add(input.columns().get(index));
            rules.add(new Rule(List.of(union.columns().get(index)), sources.getLast()));
          }
          rules.add(new Rule(sources, union.columns().get(index)));
        }
      }
      case PlanNode.With with ->
          Plans.visitAll(
              with.body(),
              use -> {
                if (use instanceof PlanNode.Reference(int id, var columns, var indexes)
                    && id == with.relationId()) {
                  for (int index = 0; index < columns.size(); index++) {
                    Column source = with.definition().columns().get(indexes.get(index));
                    rules.add(new Rule(List.of(source), columns.get(index)));
                  }
                }
              });
      default -> {}
    }
  }

  private void addConstantRule(Stream<Expression> sources, Column column, List<Rule> rules) {
    if (sources.map(this::findValue).allMatch(this::isDiscoveredValue)) {
      rules.add(new Rule(List.of(), column));
    }
  }

  /** No table's constraint passes {@code contypid <> 0}, which selects those of domains. */
  private void addDomainRule(PlanNode.Filter filter, List<Rule> rules) {
    for (Expression conjunct : Expressions.splitConjuncts(filter.predicate())) {
      if (conjunct instanceof Comparison(var operator, var left, var right)
          && operator == ComparisonOperator.NOT_EQUAL
          && Long.valueOf(0).equals(findValue(right))) {
        Plans.visitAll(
            filter.input(),
            node -> {
              if (node instanceof PlanNode.Scan scan
                  && getTerm(left) instanceof Column column
                  && scan.columns().contains(column)
                  && getColumnName(scan, scan.columns().indexOf(column)).equals("contypid")) {
                rules.add(new Rule(List.of(), scan));
              }
            });
      }
    }
  }

  /** A subquery for each type's relation omits none of the types, whose listing is not refused. */
  private static void addRowTypeRule(PlanNode.Join join, List<Rule> rules) {
    for (Expression conjunct : Expressions.splitConjuncts(join.condition())) {
      if (conjunct instanceof Comparison(var operator, var left, var right)
          && operator == ComparisonOperator.EQUAL
          && getTerm(left) instanceof Column relationOid
          && getTerm(right) instanceof Column key
          && key.name().equals("typrelid")
          && join.right().columns().contains(relationOid)) {
        rules.add(new Rule(List.of(), relationOid));
      }
    }
  }

  private static String getColumnName(PlanNode.Scan scan, int index) {
    return scan.table().columns().get(scan.columnIndexes().get(index)).name();
  }

  private static void addScanRules(PlanNode.Scan scan, List<Rule> rules) {
    for (int index = 0; index < scan.columns().size(); index++) {
      Column column = scan.columns().get(index);
      String name = getColumnName(scan, index);
      if (SCHEMA_COLUMN.matcher(name).matches() || OWNER_OID_COLUMN.matcher(name).matches()) {
        addEquivalence(column, scan, rules);
      } else if (column.type().kind() == TypeKind.OID) {
        rules.add(new Rule(List.of(scan), column));
      }
    }
  }

  private static void addEquivalence(Object first, Object second, List<Rule> rules) {
    rules.add(new Rule(List.of(first), second));
    rules.add(new Rule(List.of(second), first));
  }

  private void addConditionRules(
      Expression condition, List<Column> filteredColumns, List<Rule> rules) {
    for (Expression conjunct : Expressions.splitConjuncts(condition)) {
      List<Rule> candidates = new ArrayList<>();
      findLimitedTerms(conjunct).forEach(term -> candidates.add(new Rule(List.of(), term)));
      if (conjunct instanceof Comparison(var operator, var left, var right)
          && operator == ComparisonOperator.EQUAL) {
        addEquivalence(getTerm(left), getTerm(right), candidates);
      }
      candidates.stream()
          .filter(rule -> rule.conclusion() instanceof Column one && filteredColumns.contains(one))
          .forEach(rules::add);
    }
  }

  private Set<Object> findLimitedTerms(Expression condition) {
    return switch (condition) {
      case And(var operands) ->
          operands.stream()
              .flatMap(operand -> findLimitedTerms(operand).stream())
              .collect(Collectors.toSet());
      case Or(var operands) ->
          operands.stream().map(this::findLimitedTerms).reduce(Sets::intersection).orElseThrow();
      case Comparison(var operator, var left, var right)
          when operator == ComparisonOperator.EQUAL ->
          isDiscoveredValue(findValue(right))
              ? Set.of(getTerm(left))
              : isDiscoveredValue(findValue(left)) ? Set.of(getTerm(right)) : Set.of();
      case ArrayComparison(var operator, boolean isAll, var value, var array)
          when operator == ComparisonOperator.EQUAL
              && !isAll
              && findValue(array) instanceof Collection<?> elements
              && elements.stream().allMatch(this::isDiscoveredValue) ->
          Set.of(getTerm(value));
      case Call call when limitsFirstArgument(call) -> Set.of(getTerm(call.arguments().getFirst()));
      default -> Set.of();
    };
  }

  /** {@link CatalogCompleteness} checks the search path of {@code pg_table_is_visible}. */
  private boolean limitsFirstArgument(Call call) {
    String name = call.function().getName().replace(AsciiOnlyFunction.NAME_SUFFIX, "");
    if (call.arguments().size() != 2
        || !(findValue(call.arguments().getLast()) instanceof String pattern)) {
      return name.equals("pg_table_is_visible");
    }
    Matcher matcher = (name.equals("~") ? ANCHORED_NAMES : LIKE_PREFIX).matcher(pattern);
    if (name.equals("~") && matcher.matches()) {
      return Stream.of(matcher.group(matcher.group(1) == null ? 2 : 1).split("\\|", -1))
          .allMatch(this::excludesMissingSchemas);
    }
    return name.equals("~~")
        && matcher.lookingAt()
        && excludesMissingSchemas(matcher.group().replaceAll("\\\\(.)", "$1"));
  }

  private boolean excludesMissingSchemas(String prefix) {
    return missingBackends.stream()
        .noneMatch(backend -> backend.startsWith(prefix) || prefix.startsWith(backend + "_"));
  }

  private boolean isDiscoveredValue(@Nullable Object value) {
    return value != null && isDiscovered.test(value);
  }

  private @Nullable Object findValue(Expression expression) {
    return switch (getTerm(expression)) {
      case Literal literal -> literal.value();
      case Integer index when index < parameters.size() -> parameters.get(index);
      default -> null;
    };
  }

  /** Returns the column or the parameter index of {@code expression}, or else the expression. */
  static Object getTerm(Expression expression) {
    return switch (expression) {
      case Cast cast -> getTerm(cast.operand());
      case ColumnReference(Column column) -> column;
      case Parameter parameter -> parameter.index();
      default -> expression;
    };
  }
}
