package dev.shunter.sql.binder;

import static dev.shunter.sql.lexer.SqlErrors.createSyntaxError;
import static dev.shunter.sql.lexer.SqlErrors.locateErrors;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.Limit;
import dev.shunter.core.plan.PlanNode.Union;
import dev.shunter.core.plan.PlanNode.Window;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.Types;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.algebra.Predicates;
import dev.shunter.sql.parameter.Constants;
import dev.shunter.sql.syntax.Query.SetOperation;
import dev.shunter.sql.syntax.Query.SetOperator;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Lowers UNION, INTERSECT and EXCEPT to unions, aggregations and joins. */
final class SetOperationBinder {
  private final BindingContext context;

  SetOperationBinder(BindingContext context) {
    this.context = context;
  }

  BoundQuery combineOperands(SetOperation operation, List<BoundQuery> operands) {
    List<Type> types = resolveTypes(operation, operands);
    List<String> names = operands.getFirst().names();
    List<PlanNode> inputs =
        convertStepByStep(operation, operands).stream()
            .map(operand -> operand.projectOutputs(types, context))
            .toList();
    List<Column> columns = createColumns(names, types);
    if (operation.operator() == SetOperator.UNION) {
      PlanNode union = new Union(inputs, columns);
      return new BoundQuery(
          operation.isAll() ? union : removeDuplicateRows(union), names, createOutputs(columns));
    }
    List<Column> rightColumns = inputs.getLast().columns();
    for (int index = 0; index < columns.size(); index++) {
      context
          .getFactory()
          .getTypeDependencies()
          .addSources(columns.get(index), List.of(rightColumns.get(index)));
    }
    PlanNode left =
        Nodes.createProject(inputs.getFirst(), columns, convertColumns(inputs.getFirst(), types));
    JoinKind kind = operation.operator() == SetOperator.INTERSECT ? JoinKind.SEMI : JoinKind.ANTI;
    PlanNode plan =
        operation.isAll()
            ? joinEqualRows(kind, numberDuplicates(left), numberDuplicates(inputs.getLast()))
            : removeDuplicateRows(joinEqualRows(kind, left, inputs.getLast()));
    return new BoundQuery(plan, names, createOutputs(columns));
  }

  private List<Expression> createOutputs(List<Column> columns) {
    return Nodes.createReferences(columns).stream()
        .map(value -> QueryOutput.COLUMN.markValue(value, context))
        .toList();
  }

  /** Returns the common type of each column, resolved from left to right as in PostgreSQL. */
  List<Type> resolveTypes(SetOperation operation, List<BoundQuery> operands) {
    List<Type> types = Coercer.getTypes(operands.getFirst().outputs());
    for (BoundQuery operand : operands.subList(1, operands.size())) {
      types = mergeTypes(operation, types, operand);
    }
    if (!operation.isAll() || operation.operator() != SetOperator.UNION) {
      types.forEach(type -> Coercer.requireOrderable(type, "equality"));
    }
    return types;
  }

  /**
   * Converts the operands of a chain to the common types of each of its steps. An intermediate type
   * can round: {@code numeric UNION real UNION float8} passes through real.
   */
  private List<BoundQuery> convertStepByStep(SetOperation operation, List<BoundQuery> operands) {
    List<BoundQuery> converted = new ArrayList<>(operands.subList(0, 1));
    List<Type> types = Coercer.getTypes(operands.getFirst().outputs());
    for (BoundQuery operand : operands.subList(1, operands.size())) {
      List<Type> merged = mergeTypes(operation, types, operand);
      if (!merged.equals(types)) {
        if (converted.size() > 1
            && !operation.isAll()
            && types.stream().anyMatch(Types::hasSeveralSpellings)) {
          // Values that are equal in this step, as in citext, may differ in the next.
          converted = new ArrayList<>(List.of(combineOperands(operation, converted)));
        }
        converted.replaceAll(each -> convertOutputs(each, merged));
      }
      converted.add(convertOutputs(operand, merged));
      types = merged;
    }
    return converted;
  }

  private BoundQuery convertOutputs(BoundQuery query, List<Type> types) {
    return new BoundQuery(
        query.input(), query.names(), new Coercer(context).coerceEach(query.outputs(), types));
  }

  private static List<Type> mergeTypes(
      SetOperation operation, List<Type> types, BoundQuery operand) {
    String construct = operation.operator().name();
    if (operand.outputs().size() != types.size()) {
      throw createSyntaxError(
          operation.offset(), "each " + construct + " query must have the same number of columns");
    }
    return IntStream.range(0, types.size())
        .mapToObj(index -> List.of(types.get(index), operand.outputs().get(index).type()))
        .map(pair -> locateErrors(operation.offset(), () -> Types.findCommonType(pair, construct)))
        .toList();
  }

  List<Column> createColumns(List<String> names, List<Type> types) {
    return IntStream.range(0, types.size())
        .mapToObj(index -> context.getFactory().createColumn(names.get(index), types.get(index)))
        .toList();
  }

  /** Returns the columns of {@code plan} with exactly {@code types}, modifiers included. */
  private List<Expression> convertColumns(PlanNode plan, List<Type> types) {
    return new Coercer(context).coerceEach(Nodes.createReferences(plan.columns()), types);
  }

  private static PlanNode removeDuplicateRows(PlanNode plan) {
    return plan.columns().isEmpty()
        ? new Limit(plan, Constants.createBigint(1), new Literal(null, Type.BIGINT), List.of())
        : new Aggregate(plan, plan.columns(), List.of());
  }

  /**
   * With the copies of a row numbered, the n-th copy matches only if the other side has n copies.
   */
  private PlanNode numberDuplicates(PlanNode plan) {
    return new Window(
        plan,
        plan.columns(),
        List.of(),
        List.of(context.getFactory().createNumbering("row_number")));
  }

  private static PlanNode joinEqualRows(JoinKind kind, PlanNode left, PlanNode right) {
    return new Join(
        kind,
        left,
        right,
        Expressions.combineConjuncts(Predicates.matchColumns(left.columns(), right.columns())));
  }
}
