package dev.shunter.sql.binder;

import com.ibm.icu.util.ULocale;
import dev.shunter.core.catalog.ColumnCollation;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.function.AsciiOnlyFunction;
import dev.shunter.core.function.CollatedComparison;
import dev.shunter.core.plan.AggregateCall;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.plan.SortKey;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeCategory;
import dev.shunter.core.type.TypeKind;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.algebra.PlanExpressions;
import dev.shunter.sql.algebra.PlanFactory;
import dev.shunter.sql.binder.Collation.Strength;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Derives the collation of each text value of a bound plan, as PostgreSQL does. Under "C", case
 * functions and pattern matches become ASCII-only. {@link IcuRewriter} implements ICU's. Under a
 * backend's own collation, they and every ordering are refused; equality is bytewise under any
 * deterministic collation. Text under a nondeterministic one can only be selected, converted and
 * concatenated. Conflicting collations get PostgreSQL's errors.
 */
public final class CollationResolver {
  private static final Pattern SEARCH_FUNCTION =
      Pattern.compile(
          "~~|strpos|position|replace|split_part|starts_with|string_to_(array|table)|array_(positions?|remove|replace)|@>|<@|&&");
  private static final Pattern CHARACTER_CLASS_FUNCTION =
      Pattern.compile("lower|upper|initcap|casefold|regexp_.*|~~\\*|!?~\\*?");
  private static final Pattern EQUALITY_FREE_FUNCTION =
      Pattern.compile(
          "\\|\\||concat.*|.*length|cardinality|record_field|array_(subscript|slice)|unnest|pg_typeof|num_(non)?nulls|.*to_jsonb?|jsonb?_build_.*");
  static final Set<String> ORDERING_FUNCTIONS =
      Set.of(
          "min",
          "max",
          "greatest",
          "least",
          "array_sort",
          "width_bucket",
          "mode",
          "percentile_disc");

  private final Map<Column, Collation> collationsByColumn = new HashMap<>();
  private final Map<Expression, Collation> collationsByValue = new IdentityHashMap<>();
  private final Map<Integer, PlanNode> definitionsByRelation = new HashMap<>();

  /** Whether a collation other than those of the types text and name has occurred. */
  private boolean hasOwnCollations;

  private final IcuRewriter icu;

  public CollationResolver(PlanFactory factory) {
    icu = new IcuRewriter(factory, this::getCollation);
  }

  /** Returns the collation of a column of a plan that {@link #resolveNode} has seen. */
  public ColumnCollation getColumnCollation(Column column) {
    Collation collation = getCollation(column);
    return isCollatable(column.type()) && !collation.equals(Collation.DEFAULT)
        ? new ColumnCollation(collation.name(), !collation.isNondeterministic(), List.of())
        : ColumnCollation.DEFAULT;
  }

  static boolean isCollatable(Type type) {
    return TypeCategory.classify(type) == TypeCategory.STRING
        || type.components().stream().anyMatch(CollationResolver::isCollatable);
  }

  /** Returns {@code bound} without {@link CollationMarker}s, or raises 0A000, 42P21 or 42P22. */
  public PlanNode resolveNode(PlanNode bound) {
    if (bound instanceof PlanNode.With with) {
      definitionsByRelation.put(with.relationId(), with.definition());
    } else if (bound instanceof PlanNode.Recursion recursion) {
      definitionsByRelation.put(recursion.relationId(), recursion);
    }
    PlanNode node =
        PlanExpressions.mapOwn(
            Plans.mapChildren(bound, this::resolveNode), this::resolveExpression);
    resolveOperator(bound);
    return hasOwnCollations ? icu.rewriteOperator(node) : node;
  }

  /** Derives the collations of the columns that {@code node} defines, and checks its orderings. */
  private void resolveOperator(PlanNode node) {
    switch (node) {
      case PlanNode.Scan(var table, var columns, var indexes) -> {
        for (int index = 0; index < columns.size(); index++) {
          if (table.handle() instanceof Table.Collated collated) {
            ColumnCollation collation =
                collated
                    .collationsByColumn()
                    .getOrDefault(
                        table.columns().get(indexes.get(index)).name(), ColumnCollation.DEFAULT);
            hasOwnCollations |= !collation.equals(ColumnCollation.DEFAULT);
            collationsByColumn.put(columns.get(index), Collation.createFromColumn(collation));
          }
        }
      }
      case PlanNode.Project project ->
          project
              .assignments()
              .forEach(
                  each -> collationsByColumn.put(each.column(), getCollation(each.expression())));
      case PlanNode.Values(var columns, var rows) -> defineColumns(columns, rows);
      case PlanNode.Union union -> resolveUnion(union, false);
      case PlanNode.Recursion recursion -> resolveRecursion(recursion);
      case PlanNode.Join join when join.kind() == JoinKind.SEMI || join.kind() == JoinKind.ANTI ->
          Expressions.splitConjuncts(join.condition()).forEach(this::resolveRowMatch);
      case PlanNode.Reference(var relationId, var columns, var indexes)
          when definitionsByRelation.get(relationId) instanceof PlanNode definition -> {
        for (int index = 0; index < columns.size(); index++) {
          collationsByColumn.put(
              columns.get(index), getDefinedCollation(definition, indexes.get(index)));
        }
      }
      case PlanNode.Sort sort -> checkSortKeys(sort.keys());
      case PlanNode.Aggregate aggregate -> {
        if (aggregate.input() instanceof PlanNode.Union union
            && aggregate.keys().equals(union.columns())) {
          resolveUnion(union, true);
        }
        checkEquality(aggregate.keys());
        for (AggregateCall call : aggregate.calls()) {
          if (call.isDistinct()) {
            checkEquality(call.arguments());
          }
          checkSortKeys(call.ordering());
          defineResult(call.output(), call.function().getName(), call.arguments());
        }
      }
      case PlanNode.Window window -> {
        checkEquality(window.partitionKeys());
        checkSortKeys(window.ordering());
        window.calls().forEach(call -> defineResult(call.output(), call.name(), call.arguments()));
      }
      case PlanNode.Expand expand -> expand.generators().forEach(this::resolveGenerator);
      default -> {}
    }
  }

  private Collation getDefinedCollation(PlanNode definition, int index) {
    return definition instanceof PlanNode.Recursion recursion
        ? getCollation(recursion.initial().columns().get(index)).toColumnCollation()
        : getCollation(definition.columns().get(index));
  }

  /** A chain of unions merges its operands in pairs, each of which is a query of its own. */
  private void resolveUnion(PlanNode union, boolean isDistinct) {
    List<List<Column>> inputs = Plans.getChildren(union).stream().map(PlanNode::columns).toList();
    for (int index = 0; index < union.columns().size(); index++) {
      List<Collation> operands = new ArrayList<>();
      for (List<Column> input : inputs) {
        operands.add(getCollation(input.get(index)));
      }
      Collation merged = operands.getFirst();
      for (Collation operand : operands.subList(1, operands.size())) {
        merged = merged.mergeWith(operand);
        if (isDistinct) {
          merged.requireDeterminate("UNION");
        }
        merged = merged.toColumnCollation();
      }
      // The union of grouping sets is no query, so a COLLATE clause of a key keeps its effect.
      Collation explicit = merged.withStrength(Strength.EXPLICIT);
      collationsByColumn.put(
          union.columns().get(index), operands.contains(explicit) ? explicit : merged);
    }
  }

  private void resolveRecursion(PlanNode.Recursion recursion) {
    resolveUnion(recursion, recursion.isDistinct());
    if (recursion.isDistinct()) {
      checkEquality(recursion.columns());
    }
    for (int index = 0; hasOwnCollations && index < recursion.columns().size(); index++) {
      Column column = recursion.columns().get(index);
      String initialName = getCollation(recursion.initial().columns().get(index)).name();
      if (!column.type().containsKind(TypeKind.RECORD)
          && !initialName.equals(getCollation(column).name())) {
        throw new SqlException(
                SqlState.COLLATION_MISMATCH,
                "column %d of a recursive query has collation \"%s\" in the non-recursive term but another overall"
                    .formatted(index + 1, initialName))
            .withHint("Use the COLLATE clause to set the collation of the non-recursive term.");
      }
    }
  }

  /** In a bound plan, only INTERSECT and EXCEPT are semi or anti joins with NOT_DISTINCT. */
  private void resolveRowMatch(Expression match) {
    if (match
            instanceof
            Expression.Comparison(var operator, Expression.ColumnReference(var output), _)
        && operator == ComparisonOperator.NOT_DISTINCT) {
      Collation collation = combineCollations(Expressions.getChildren(match));
      collation.requireDeterminate("INTERSECT or EXCEPT");
      collationsByColumn.put(output, collation);
    }
  }

  private void resolveGenerator(PlanNode.Generator generator) {
    String name = generator.function().getName();
    Collation collation = combineCollations(generator.arguments());
    boolean usesCharacterClasses = CHARACTER_CLASS_FUNCTION.matcher(name).matches();
    if (collation.isIndeterminate()
        && (usesCharacterClasses || SEARCH_FUNCTION.matcher(name).matches())) {
      throw CollationConflict.createError(SqlState.INDETERMINATE_COLLATION, name);
    }
    if ((collation.isNondeterministic() && !isEqualityFree(name))
        || ((collation.isAscii() || collation.isForeign()) && usesCharacterClasses)) {
      throw createRefusal(name, collation);
    }
    for (Column output : generator.outputs()) {
      collationsByColumn.put(output, deriveResultCollation(output.type(), generator.arguments()));
    }
  }

  private Expression resolveExpression(Expression bound) {
    Expression value = Expressions.mapChildren(bound, this::resolveExpression);
    List<Expression> operands = Expressions.getChildren(bound);
    if (value instanceof Call(CollationMarker marker, var arguments, _)) {
      hasOwnCollations |= !(marker instanceof CollatedNull);
      collationsByValue.put(bound, marker.deriveCollation(getCollation(operands.getLast())));
      return arguments.getFirst();
    }
    if (bound instanceof Expression.Constructor && bound.type().kind() == TypeKind.RECORD) {
      collationsByValue.put(
          bound, Collation.createForRecord(operands.stream().map(this::getCollation).toList()));
      return value;
    }
    Collation collation = combineCollations(operands);
    if (collation.equals(Collation.DEFAULT)) {
      // A name that is computed from text keeps the default collation instead of its type's.
      if (value.type().containsKind(TypeKind.NAME)
          && operands.stream()
              .anyMatch(
                  child -> isCollatable(child.type()) && !(child instanceof Expression.Literal))) {
        collationsByValue.put(bound, collation);
      }
      return value;
    }
    collationsByValue.put(
        bound,
        bound instanceof Call(var function, var arguments, _)
                && function.getName().equals("record_field")
                && !collation.fields().isEmpty()
                && arguments.getLast() instanceof Expression.Literal(Long fieldNumber, _)
            ? collation.fields().get(fieldNumber.intValue() - 1)
            : deriveResultCollation(value.type(), operands));
    return applyCollation(value, collation);
  }

  /** Returns the form of {@code value} for operands of {@code collation}, or raises 0A000. */
  private Expression applyCollation(Expression value, Collation collation) {
    String operation =
        value instanceof Call call
            ? call.function().getName()
            : isOrdering(value) ? "comparison" : CollationConflict.EQUALITY;
    if (collation.isIndeterminate()) {
      return needsCollation(value) ? new CollationConflict(operation).guardValue(value) : value;
    }
    if (collation.isNondeterministic() && comparesText(value)) {
      throw createRefusal(operation, collation);
    }
    if (isOrdering(value)) {
      checkOrdering(Expressions.getChildren(value).getFirst().type(), collation);
      if (collation.findIcuLocale() instanceof ULocale locale) {
        return IcuRewriter.rewriteOrdering(value, locale);
      }
    }
    if (value instanceof Call call && usesCharacterClasses(call)) {
      if (collation.findIcuLocale() instanceof ULocale locale
          && icu.rewriteCaseFunction(call, locale) instanceof Expression rewritten) {
        return rewritten;
      } else if (collation.isForeign()) {
        throw createRefusal(operation, collation);
      } else if (collation.isAscii()) {
        return new Call(new AsciiOnlyFunction(call.function()), call.arguments(), call.type());
      }
    }
    return value;
  }

  /** The equality of citext uses the default collation. */
  private static boolean needsCollation(Expression value) {
    if (value instanceof Call call) {
      return isOrdering(call)
          || usesCharacterClasses(call)
          || SEARCH_FUNCTION.matcher(call.function().getName()).matches();
    }
    return isOrdering(value)
        || (comparesText(value)
            && !Expressions.getChildren(value).getFirst().type().containsKind(TypeKind.CITEXT));
  }

  private static boolean comparesText(Expression value) {
    return switch (value) {
      case Expression.Comparison _, Expression.ArrayComparison _ -> true;
      case Call call ->
          !(call.function() instanceof CollatedComparison)
              && !isEqualityFree(call.function().getName());
      default -> false;
    };
  }

  private static boolean isEqualityFree(String functionName) {
    return EQUALITY_FREE_FUNCTION.matcher(functionName).matches();
  }

  private static boolean isOrdering(Expression value) {
    return switch (value) {
      case Expression.Comparison comparison -> isOrdering(comparison.operator());
      case Expression.ArrayComparison comparison -> isOrdering(comparison.operator());
      case Call call -> ORDERING_FUNCTIONS.contains(call.function().getName());
      default -> false;
    };
  }

  private static boolean isOrdering(ComparisonOperator operator) {
    return switch (operator) {
      case LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL -> true;
      default -> false;
    };
  }

  private static boolean usesCharacterClasses(Call call) {
    String name = call.function().getName();
    return CHARACTER_CLASS_FUNCTION.matcher(name).matches()
        || (name.equals("substring") && isCollatable(call.arguments().get(1).type()));
  }

  private void defineColumns(List<Column> columns, List<List<Expression>> rows) {
    for (int index = 0; index < columns.size(); index++) {
      int columnIndex = index;
      collationsByColumn.put(
          columns.get(index),
          combineCollations(rows.stream().map(row -> row.get(columnIndex)).toList())
              .toColumnCollation());
    }
  }

  private void defineResult(Column output, String functionName, List<Column> arguments) {
    List<Expression> values = Nodes.createReferences(arguments);
    if (ORDERING_FUNCTIONS.contains(functionName)) {
      Collation collation = combineCollations(values);
      if (collation.isIndeterminate()) {
        throw CollationConflict.createError(SqlState.INDETERMINATE_COLLATION, functionName);
      }
      checkOrdering(output.type(), collation);
    }
    collationsByColumn.put(output, deriveResultCollation(output.type(), values));
  }

  /** Text takes its collation from text, and a record's fields take theirs from records. */
  private Collation deriveResultCollation(Type resultType, List<Expression> operands) {
    if (!hasCollation(resultType)) {
      return Collation.DEFAULT;
    }
    boolean isRecord = resultType.containsKind(TypeKind.RECORD);
    Collation collation =
        combineCollations(
            operands.stream()
                .filter(operand -> operand.type().containsKind(TypeKind.RECORD) == isRecord)
                .toList());
    return collation.strength() == Strength.NONE ? Collation.DEFAULT : collation;
  }

  private static boolean hasCollation(Type type) {
    return isCollatable(type) || type.containsKind(TypeKind.OPAQUE);
  }

  private Collation combineCollations(List<Expression> values) {
    return values.stream()
        .filter(value -> hasCollation(value.type()))
        .map(this::getCollation)
        .reduce(Collation::mergeWith)
        .orElse(Collation.DEFAULT);
  }

  private Collation getCollation(Expression value) {
    return value instanceof Expression.ColumnReference(var column)
        ? getCollation(column)
        : collationsByValue.getOrDefault(value, getTypeCollation(value.type()));
  }

  private Collation getCollation(Column column) {
    return collationsByColumn.getOrDefault(column, getTypeCollation(column.type()));
  }

  private static Collation getTypeCollation(Type type) {
    return type.containsKind(TypeKind.NAME) ? Collation.C : Collation.DEFAULT;
  }

  private void checkSortKeys(List<SortKey> keys) {
    for (SortKey key : keys) {
      Collation collation = getCollation(key.column());
      collation.requireDeterminate("ordering");
      checkOrdering(key.column().type(), collation);
    }
  }

  private void checkEquality(List<Column> keys) {
    for (Column key : keys) {
      Collation collation = getCollation(key);
      collation.requireDeterminate("grouping");
      if (collation.isNondeterministic()) {
        throw createRefusal("grouping", collation);
      }
    }
  }

  private static void checkOrdering(Type type, Collation collation) {
    if (collation.isForeign() && !IcuRewriter.canOrder(type, collation)) {
      throw createRefusal("ordering", collation);
    }
  }

  private static SqlException createRefusal(String operation, Collation collation) {
    return new SqlException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "%s is not supported under collation \"%s\"; add COLLATE \"default\" to use code point order and Unicode case"
            .formatted(operation, collation.name()));
  }
}
