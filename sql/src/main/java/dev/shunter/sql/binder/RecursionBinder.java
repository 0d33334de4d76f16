package dev.shunter.sql.binder;

import static dev.shunter.sql.lexer.SqlErrors.createError;
import static dev.shunter.sql.lexer.SqlErrors.quote;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.Column;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.Recursion;
import dev.shunter.core.plan.PlanNode.Reference;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeDefinition;
import dev.shunter.core.type.Types;
import dev.shunter.sql.algebra.CommonTables;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.syntax.Query;
import dev.shunter.sql.syntax.Query.CommonTable;
import dev.shunter.sql.syntax.Query.SetOperation;
import dev.shunter.sql.syntax.Query.SetOperator;
import java.util.List;

/** Binds one common table of a WITH RECURSIVE clause, which need not refer to itself. */
final class RecursionBinder {
  private final BindingContext context;
  private final CommonTable table;
  private final QueryBinder queries;
  private final SetOperationBinder setOperations;

  RecursionBinder(BindingContext context, CommonTable table) {
    this.context = context;
    this.table = table;
    queries = new QueryBinder(context);
    setOperations = new SetOperationBinder(context);
  }

  BoundQuery bindDefinition(Scope outer) {
    Query query = table.query();
    Scope withoutSelf =
        outer.addCommonTable(
            table.name(),
            offset -> {
              throw createRecursionError(
                  offset, "must be in the last operand of a UNION without ORDER BY or LIMIT");
            });
    if (!(query.body() instanceof SetOperation union)
        || union.operator() != SetOperator.UNION
        || query.isSortedOrLimited()) {
      return queries.bindQuery(query, withoutSelf);
    }
    return new CommonTableBinder(context)
        .bindWithTables(query.commonTables(), withoutSelf, scope -> bindUnion(union, scope));
  }

  private BoundQuery bindUnion(SetOperation union, Scope scope) {
    List<BoundQuery> leading =
        union.operands().subList(0, union.operands().size() - 1).stream()
            .map(operand -> queries.bindQuery(operand, scope))
            .toList();
    BoundQuery initial =
        leading.size() == 1 ? leading.getFirst() : setOperations.combineOperands(union, leading);
    List<String> names = CommonTableBinder.getColumnNames(table, initial);
    List<Type> types =
        Coercer.getTypes(initial.outputs()).stream()
            .map(type -> type.equals(Type.UNKNOWN) ? Type.TEXT : allowMixedFieldNames(type))
            .toList();
    TraversalBinder traversal =
        new TraversalBinder(new TermBinder(context, Scope.createRoot()), table, names, types);
    BoundQuery first =
        TraversalBinder.hasClauses(table) ? traversal.extendInitial(initial) : initial;
    List<Type> allTypes =
        Nodes.concatenate(
            types, Coercer.getTypes(first.outputs().subList(types.size(), first.outputs().size())));
    List<String> allNames = Nodes.concatenate(names, TraversalBinder.getAddedNames(table));
    List<Column> columns = setOperations.createColumns(allNames, allTypes);
    int relationId = context.getFactory().createRelationId();
    CommonTableBinding working =
        new CommonTableBinder(context).createBinding(relationId, columns, allNames, List.of());
    CommonTableBinding self =
        offset -> {
          CommonTableBinding.Use use = working.createUse(offset);
          context.excludeFromStar(use.plan().columns().subList(names.size(), allNames.size()));
          return use;
        };
    BoundQuery step =
        queries.bindQuery(union.operands().getLast(), scope.addCommonTable(table.name(), self));
    List<Reference> references = CommonTables.findReferences(step.input(), relationId);
    if (references.isEmpty()) {
      return setOperations.combineOperands(union, List.of(initial, step));
    }
    if (references.size() > 1) {
      throw createRecursionError(table.offset(), "must not appear more than once");
    }
    checkLinearity(step.input(), relationId);
    checkTypes(types, setOperations.resolveTypes(union, List.of(initial, step)));
    BoundQuery next =
        TraversalBinder.hasClauses(table)
            ? traversal.extendStep(step, references.getFirst())
            : step;
    return BoundQuery.createFromPlan(
        new Recursion(
            relationId,
            first.projectOutputs(allTypes, context),
            next.projectOutputs(allTypes, context),
            !union.isAll(),
            columns),
        allNames);
  }

  /** The recursive term, which is bound later, can give its rows other field names. */
  private static Type allowMixedFieldNames(Type type) {
    List<Type> components =
        type.components().stream().map(RecursionBinder::allowMixedFieldNames).toList();
    return switch (type.kind()) {
      case ARRAY -> Type.createArray(components.getFirst());
      case RECORD ->
          type.definition() instanceof TypeDefinition.RelationRow
              ? type.withoutModifiers()
              : Type.createRecord(components, type.fieldNames())
                  .withMixedFieldNames()
                  .withoutModifiers();
      default -> type;
    };
  }

  private void checkTypes(List<Type> initialTypes, List<Type> overallTypes) {
    for (int index = 0; index < initialTypes.size(); index++) {
      if (!allowMixedFieldNames(overallTypes.get(index)).equals(initialTypes.get(index))) {
        throw createError(
                SqlState.DATATYPE_MISMATCH,
                table.offset(),
                "recursive query %s column %d has type %s in non-recursive term but type %s overall"
                    .formatted(
                        quote(table.name()),
                        index + 1,
                        Types.formatName(initialTypes.get(index)),
                        Types.formatName(overallTypes.get(index))))
            .withHint("Cast the output of the non-recursive term to the correct type.");
      }
    }
  }

  /** Rejects a step that aggregates the working table, negates it or pads it with NULLs. */
  private void checkLinearity(PlanNode step, int relationId) {
    Plans.visitAll(
        step,
        node -> {
          PlanNode forbidden =
              switch (node) {
                case Join join when join.kind() != JoinKind.INNER ->
                    join.kind() == JoinKind.FULL ? join : join.right();
                case Aggregate aggregate when !aggregate.calls().isEmpty() -> aggregate;
                default -> Nodes.ONE_ROW;
              };
          if (!CommonTables.findReferences(forbidden, relationId).isEmpty()) {
            throw createRecursionError(
                table.offset(), "must not appear within a subquery, an outer join or an aggregate");
          }
        });
  }

  private SqlException createRecursionError(int offset, String rule) {
    return createError(
        SqlState.INVALID_RECURSION,
        offset,
        "recursive reference to query " + quote(table.name()) + " " + rule);
  }
}
