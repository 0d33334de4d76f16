package dev.shunter.sql.binder;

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
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.plan.SortKey;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeCategory;
import dev.shunter.core.type.TypeKind;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.algebra.PlanExpressions;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Derives the collation of each text value of a bound plan, as PostgreSQL does. Under "C", case
 * functions and pattern matches become ASCII-only. Under a backend's own collation, they and every
 * ordering are refused; equality is bytewise under any deterministic collation. Text under a
 * nondeterministic one can only be selected, converted and concatenated.
 */
public final class CollationResolver {
  static final String DEFAULT = "default";
  static final Set<String> UNICODE_COLLATIONS = Set.of(DEFAULT, "pg_c_utf8", "C.utf8", "C.UTF-8");

  /** These order bytewise too, but only ASCII letters have a case and a character class. */
  static final Set<String> ASCII_COLLATIONS = Set.of("C", "POSIX", "ucs_basic");

  private static final Pattern CHARACTER_CLASS_FUNCTION =
      Pattern.compile("lower|upper|initcap|casefold|regexp_.*|~~\\*|!?~\\*?");
  private static final Pattern EQUALITY_FREE_FUNCTION =
      Pattern.compile(
          "\\|\\||concat.*|.*length|cardinality|record_field|array_(subscript|slice)|unnest|pg_typeof|num_(non)?nulls|.*to_jsonb?|jsonb?_build_.*");
  private static final Set<String> ORDERING_FUNCTIONS =
      Set.of(
          "min",
          "max",
          "greatest",
          "least",
          "array_sort",
          "width_bucket",
          "mode",
          "percentile_disc");

  /**
   * A record has the collation of its most restrictive field, which decides if it can be compared.
   */
  private record Collation(
      String name, boolean isExplicit, boolean isNondeterministic, List<Collation> fields) {
    static final Collation NONE = new Collation(DEFAULT, false);
    static final Comparator<Collation> PRECEDENCE =
        Comparator.comparing(Collation::isExplicit)
            .thenComparing(Collation::isNondeterministic)
            .thenComparing(Collation::isForeign)
            .thenComparing(Collation::isAscii);

    Collation(String name, boolean isExplicit) {
      this(name, isExplicit, false, List.of());
    }

    static Collation createFromColumn(ColumnCollation column) {
      return column.fields().isEmpty()
          ? new Collation(column.name(), false, !column.isDeterministic(), List.of())
          : createForRecord(column.fields().stream().map(Collation::createFromColumn).toList());
    }

    static Collation createForRecord(List<Collation> fields) {
      Collation strictest = fields.stream().max(PRECEDENCE).orElse(NONE);
      return new Collation(strictest.name, false, strictest.isNondeterministic, fields);
    }

    Collation toImplicit() {
      return new Collation(name, false, isNondeterministic, fields);
    }

    boolean isAscii() {
      return ASCII_COLLATIONS.contains(name);
    }

    boolean isForeign() {
      return !isAscii() && !UNICODE_COLLATIONS.contains(name);
    }
  }

  private final Map<Column, Collation> collationsByColumn = new HashMap<>();
  private final Map<Expression, Collation> collationsByValue = new IdentityHashMap<>();
  private final Map<Integer, PlanNode> definitionsByRelation = new HashMap<>();

  private CollationResolver() {}

  /** Returns {@code plan} without COLLATE clauses, or raises 0A000. */
  public static PlanNode resolveCollations(PlanNode plan) {
    return new CollationResolver().resolveNode(plan);
  }

  static boolean isCollatable(Type type) {
    return TypeCategory.classify(type) == TypeCategory.STRING
        || type.components().stream().anyMatch(CollationResolver::isCollatable);
  }

  private PlanNode resolveNode(PlanNode bound) {
    if (bound instanceof PlanNode.With with) {
      definitionsByRelation.put(with.relationId(), with.definition());
    } else if (bound instanceof PlanNode.Recursion recursion) {
      definitionsByRelation.put(recursion.relationId(), recursion.initial());
    }
    PlanNode node =
        PlanExpressions.mapOwn(
            Plans.mapChildren(bound, this::resolveNode), this::resolveExpression);
    resolveOperator(bound);
    return node;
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
            collationsByColumn.put(columns.get(index), Collation.createFromColumn(collation));
          }
        }
      }
      case PlanNode.Project project ->
          project
              .assignments()
              .forEach(each -> defineColumn(each.column(), List.of(each.expression())));
      case PlanNode.Values(var columns, var rows) -> defineColumns(columns, rows);
      case PlanNode.Union _, PlanNode.Recursion _ -> {
        defineColumns(
            node.columns(),
            Plans.getChildren(node).stream()
                .map(input -> Nodes.createReferences(input.columns()))
                .toList());
        if (node instanceof PlanNode.Recursion recursion && recursion.isDistinct()) {
          checkEquality(node.columns());
        }
      }
      case PlanNode.Reference(var relationId, var columns, var indexes)
          when definitionsByRelation.get(relationId) instanceof PlanNode definition ->
          defineColumns(
              columns,
              List.of(
                  Nodes.createReferences(
                      indexes.stream().map(definition.columns()::get).toList())));
      case PlanNode.Sort sort -> checkSortKeys(sort.keys());
      case PlanNode.Aggregate aggregate -> {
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

  private void resolveGenerator(PlanNode.Generator generator) {
    String name = generator.function().getName();
    Collation collation = combineCollations(generator.arguments());
    if ((collation.isNondeterministic && !isEqualityFree(name))
        || (!UNICODE_COLLATIONS.contains(collation.name)
            && CHARACTER_CLASS_FUNCTION.matcher(name).matches())) {
      throw createRefusal(name, collation);
    }
    generator.outputs().forEach(output -> defineColumn(output, generator.arguments()));
  }

  private Expression resolveExpression(Expression bound) {
    Expression value = Expressions.mapChildren(bound, this::resolveExpression);
    Collation collation = combineCollations(Expressions.getChildren(bound));
    if (value instanceof Call(CollateClause(var name), var operands, _)) {
      collationsByValue.put(bound, new Collation(name, true));
      return operands.getFirst();
    }
    if (collation.isExplicit && !(bound instanceof Expression.Constructor)) {
      checkExplicitCollations(Expressions.getChildren(bound), collation);
    }
    if (collation.equals(Collation.NONE)) {
      // A name that is computed from text keeps the default collation instead of its type's.
      if (value.type().containsKind(TypeKind.NAME)
          && Expressions.getChildren(bound).stream()
              .anyMatch(
                  child -> isCollatable(child.type()) && !(child instanceof Expression.Literal))) {
        collationsByValue.put(bound, collation);
      }
      return value;
    }
    collationsByValue.put(
        bound,
        switch (bound) {
          case Expression.Constructor(var fields, var type) when type.kind() == TypeKind.RECORD ->
              Collation.createForRecord(
                  fields.stream().map(field -> getCollation(field).toImplicit()).toList());
          case Call(var function, var arguments, _)
              when function.getName().equals("record_field")
                  && !collation.fields.isEmpty()
                  && arguments.getLast() instanceof Expression.Literal(Long fieldNumber, _) ->
              collation.fields.get(fieldNumber.intValue() - 1);
          default -> deriveCollation(value.type(), Expressions.getChildren(bound));
        });
    if (collation.isNondeterministic && comparesText(value)) {
      throw createRefusal(
          value instanceof Call call ? call.function().getName() : "comparison", collation);
    }
    if (isOrdering(value)) {
      checkOrdering(collation);
    }
    if (value instanceof Call call && usesCharacterClasses(call)) {
      if (collation.isForeign()) {
        throw createRefusal(call.function().getName(), collation);
      } else if (collation.isAscii()) {
        return new Call(new AsciiOnlyFunction(call.function()), call.arguments(), call.type());
      }
    }
    return value;
  }

  private void checkExplicitCollations(List<Expression> operands, Collation chosen) {
    for (Expression operand : operands) {
      Collation collation = getCollation(operand);
      if (collation.isExplicit && !collation.name.equals(chosen.name)) {
        throw new SqlException(
            SqlState.COLLATION_MISMATCH,
            "collation mismatch between explicit collations \"%s\" and \"%s\""
                .formatted(chosen.name, collation.name));
      }
    }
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
      defineColumn(columns.get(index), rows.stream().map(row -> row.get(columnIndex)).toList());
    }
  }

  private void defineResult(Column output, String functionName, List<Column> arguments) {
    List<Expression> values = Nodes.createReferences(arguments);
    if (ORDERING_FUNCTIONS.contains(functionName)) {
      checkOrdering(combineCollations(values));
    }
    defineColumn(output, values);
  }

  private void defineColumn(Column column, List<Expression> sources) {
    collationsByColumn.put(column, deriveCollation(column.type(), sources).toImplicit());
  }

  /** Text takes its collation from text, and a record's fields take theirs from records. */
  private Collation deriveCollation(Type resultType, List<Expression> sources) {
    if (!isCollatable(resultType) && !resultType.containsKind(TypeKind.OPAQUE)) {
      return Collation.NONE;
    }
    boolean isRecord = resultType.containsKind(TypeKind.RECORD);
    return combineCollations(
        sources.stream()
            .filter(source -> source.type().containsKind(TypeKind.RECORD) == isRecord)
            .toList());
  }

  private Collation combineCollations(List<Expression> values) {
    return values.stream().map(this::getCollation).max(Collation.PRECEDENCE).orElse(Collation.NONE);
  }

  private Collation getCollation(Expression value) {
    Collation ofType =
        value.type().containsKind(TypeKind.NAME) ? new Collation("C", false) : Collation.NONE;
    return value instanceof Expression.ColumnReference(var column)
        ? collationsByColumn.getOrDefault(column, ofType)
        : collationsByValue.getOrDefault(value, ofType);
  }

  private void checkSortKeys(List<SortKey> keys) {
    keys.forEach(
        key -> checkOrdering(collationsByColumn.getOrDefault(key.column(), Collation.NONE)));
  }

  private void checkEquality(List<Column> keys) {
    Collation collation = combineCollations(Nodes.createReferences(keys));
    if (collation.isNondeterministic) {
      throw createRefusal("grouping", collation);
    }
  }

  private static void checkOrdering(Collation collation) {
    if (collation.isForeign()) {
      throw createRefusal("ordering", collation);
    }
  }

  private static SqlException createRefusal(String operation, Collation collation) {
    return new SqlException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "%s is not supported under collation \"%s\"; add COLLATE \"default\" to use code point order and Unicode case"
            .formatted(operation, collation.name));
  }
}
