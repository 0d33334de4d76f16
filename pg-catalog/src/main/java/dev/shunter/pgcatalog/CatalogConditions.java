package dev.shunter.pgcatalog;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.And;
import dev.shunter.core.expression.Expression.ArrayComparison;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.Not;
import dev.shunter.core.expression.Expression.Or;
import dev.shunter.core.expression.Expression.Parameter;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.sql.algebra.PlanExpressions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the conditions of a catalog query tell about the schemas that it lists. */
final class CatalogConditions {
  private static final Set<String> OBJECT_NAME_COLUMNS =
      Set.of("relname", "tablename", "table_name", "attname", "column_name");

  private CatalogConditions() {}

  /** Tests whether a filter of {@code plan} keeps only the relations of the search path. */
  static boolean requiresVisibility(PlanNode plan) {
    return (plan instanceof PlanNode.Filter filter
            && Expressions.splitConjuncts(filter.predicate()).stream()
                .anyMatch(
                    conjunct ->
                        conjunct instanceof Call call
                            && call.function().getName().equals("pg_table_is_visible")))
        || Plans.getChildren(plan).stream().anyMatch(CatalogConditions::requiresVisibility);
  }

  /**
   * Returns the values that {@code plan} compares with the name of a table or column if {@code
   * isObjectName}, and otherwise the values of its other expressions.
   */
  static List<@Nullable Object> listValues(
      PlanNode plan, List<@Nullable Object> parameters, boolean isObjectName) {
    List<@Nullable Object> values = new ArrayList<>();
    PlanExpressions.getAll(plan).stream()
        .flatMap(CatalogConditions::splitCondition)
        .filter(condition -> usesOnlyObjectNames(condition) == isObjectName)
        .forEach(
            condition ->
                Expressions.visitAll(
                    condition,
                    node -> {
                      if (node instanceof Parameter(int index, _) && index < parameters.size()) {
                        values.add(parameters.get(index));
                      }
                    }));
    return values;
  }

  /**
   * Returns the names of the only relations whose columns {@code plan} lists from {@code
   * tableName}, or null if it has no such restriction.
   */
  static @Nullable Collection<?> findRelationNames(
      PlanNode plan, String tableName, List<@Nullable Object> parameters) {
    String namingTable = tableName.equals("pg_attribute") ? "pg_class" : tableName;
    Multiset<String> scannedTables = HashMultiset.create();
    List<Expression> conjuncts = new ArrayList<>();
    Plans.visitAll(
        plan,
        node -> {
          if (node instanceof PlanNode.Scan scan) {
            scannedTables.add(scan.table().name());
          } else if (node instanceof PlanNode.Filter(PlanNode.Scan scan, var predicate)
              && scan.table().name().equals(namingTable)) {
            conjuncts.addAll(Expressions.splitConjuncts(predicate));
          }
        });
    if (scannedTables.count(tableName) != 1 || scannedTables.count(namingTable) != 1) {
      return null;
    }
    for (Expression conjunct : conjuncts) {
      boolean isEquality =
          (conjunct instanceof Comparison comparison
                  && comparison.operator() == ComparisonOperator.EQUAL)
              || (conjunct instanceof ArrayComparison test
                  && test.operator() == ComparisonOperator.EQUAL
                  && !test.isAll());
      List<Expression> operands = Expressions.getChildren(conjunct);
      if (isEquality
          && CatalogScope.getTerm(operands.getFirst()) instanceof Column column
          && Set.of("relname", "table_name").contains(column.name())
          && operands.getLast() instanceof Parameter(int index, _)
          && index < parameters.size()
          && parameters.get(index) instanceof Object value) {
        return value instanceof Collection<?> names ? names : List.of(value);
      }
    }
    return null;
  }

  private static Stream<Expression> splitCondition(Expression condition) {
    return condition instanceof And || condition instanceof Or || condition instanceof Not
        ? Expressions.getChildren(condition).stream().flatMap(CatalogConditions::splitCondition)
        : Stream.of(condition);
  }

  private static boolean usesOnlyObjectNames(Expression condition) {
    Set<Column> columns = Expressions.collectColumns(condition);
    return !columns.isEmpty()
        && columns.stream().map(Column::name).allMatch(OBJECT_NAME_COLUMNS::contains);
  }
}
