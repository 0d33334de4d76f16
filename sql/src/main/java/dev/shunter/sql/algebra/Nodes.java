package dev.shunter.sql.algebra;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.AggregateCall;
import dev.shunter.core.plan.Assignment;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.PlanNode.Reference;
import dev.shunter.core.plan.PlanNode.Values;
import dev.shunter.core.plan.SortKey;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Construction of plan nodes, for the binder and the rewrites. */
public final class Nodes {
  /** The input of a SELECT without FROM. */
  public static final PlanNode ONE_ROW = new Values(List.of(), List.of(List.of()));

  private Nodes() {}

  /**
   * Filters {@code input}, in one node with any filter on its top and with safe conjuncts first.
   */
  public static PlanNode addFilter(PlanNode input, Collection<Expression> conjuncts) {
    if (conjuncts.isEmpty()) {
      return input;
    }
    if (input instanceof Filter(var source, var predicate)
        && !ExpressionProperties.isVolatile(predicate)) {
      return addFilter(source, concatenate(Expressions.splitConjuncts(predicate), conjuncts));
    }
    return new Filter(input, Predicates.combineSafeFirst(conjuncts));
  }

  /** Projects all columns of {@code input}, followed by {@code assignments}. */
  public static PlanNode addColumns(PlanNode input, Collection<Assignment> assignments) {
    return assignments.isEmpty()
        ? input
        : new Project(input, concatenate(createIdentities(input.columns()), assignments));
  }

  /** Returns {@code project} over {@code input}, also passing {@code columns} through. */
  public static PlanNode widenProject(Project project, PlanNode input, Collection<Column> columns) {
    Set<Assignment> assignments = new LinkedHashSet<>(project.assignments());
    assignments.addAll(createIdentities(columns));
    return new Project(input, List.copyOf(assignments));
  }

  /** Projects each of {@code values} as the column at the same index. */
  public static PlanNode createProject(
      PlanNode input, List<Column> columns, List<? extends Expression> values) {
    List<Assignment> assignments = new ArrayList<>();
    for (int index = 0; index < columns.size(); index++) {
      assignments.add(new Assignment(columns.get(index), values.get(index)));
    }
    return assignments.stream().allMatch(Assignment::isIdentity) && input.columns().equals(columns)
        ? input
        : new Project(input, assignments);
  }

  /** Creates a reference to all columns of a relation. */
  public static Reference createReference(int relationId, List<Column> columns) {
    return new Reference(relationId, columns, IntStream.range(0, columns.size()).boxed().toList());
  }

  public static List<Assignment> createIdentities(Collection<Column> columns) {
    return columns.stream().map(Assignment::createIdentity).toList();
  }

  public static List<Expression> createReferences(Collection<Column> columns) {
    return columns.stream().<Expression>map(ColumnReference::new).toList();
  }

  /** Returns the value of each computed or renamed column of {@code project}. */
  public static Map<Column, Expression> getDefinitions(Project project) {
    Map<Column, Expression> definitions = new LinkedHashMap<>();
    for (Assignment assignment : project.assignments()) {
      if (!assignment.isIdentity()) {
        definitions.put(assignment.column(), assignment.expression());
      }
    }
    return definitions;
  }

  /** Maps each of {@code columns} to a reference to the replacement at the same index. */
  public static Map<Column, Expression> pairColumns(
      List<Column> columns, List<Column> replacements) {
    Map<Column, Expression> pairs = new HashMap<>();
    for (int index = 0; index < columns.size(); index++) {
      pairs.put(columns.get(index), new ColumnReference(replacements.get(index)));
    }
    return pairs;
  }

  /** Tests whether a join of {@code kind} outputs the columns of its right input. */
  public static boolean outputsRight(JoinKind kind) {
    return kind != JoinKind.SEMI && kind != JoinKind.ANTI && kind != JoinKind.MARK;
  }

  /** Tests whether a join of {@code kind} outputs every left row at least once. */
  public static boolean preservesLeft(JoinKind kind) {
    return kind == JoinKind.LEFT || kind == JoinKind.SINGLE || kind == JoinKind.MARK;
  }

  /** Tests whether {@code call} yields 0 instead of NULL over no rows. */
  public static boolean isCount(AggregateCall call) {
    return call.function().getName().endsWith("count");
  }

  /** Tests whether {@code call} is a min or max over all rows. */
  public static boolean isExtremum(AggregateCall call) {
    return call.filter() == null
        && (call.function().getName().equals("min") || call.function().getName().equals("max"));
  }

  public static List<Column> getKeyColumns(List<SortKey> keys) {
    return keys.stream().map(SortKey::column).toList();
  }

  public static <T> List<T> concatenate(
      Collection<? extends T> first, Collection<? extends T> second) {
    List<T> all = new ArrayList<>(first);
    all.addAll(second);
    return all;
  }

  /** Returns the elements of {@code elements} in order, without repetitions. */
  public static <T> List<T> removeDuplicates(Collection<T> elements) {
    return List.copyOf(new LinkedHashSet<>(elements));
  }
}
