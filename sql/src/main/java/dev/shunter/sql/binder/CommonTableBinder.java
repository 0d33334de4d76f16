package dev.shunter.sql.binder;

import static dev.shunter.sql.lexer.SqlErrors.createError;
import static dev.shunter.sql.lexer.SqlErrors.createUnsupported;
import static dev.shunter.sql.lexer.SqlErrors.quote;
import static java.util.Objects.requireNonNull;

import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.Column;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.PlanNode.Recursion;
import dev.shunter.core.plan.PlanNode.Sort;
import dev.shunter.core.plan.PlanNode.With;
import dev.shunter.core.plan.SortKey;
import dev.shunter.sql.algebra.ColumnMapper;
import dev.shunter.sql.algebra.CommonTables;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.algebra.OrderedPlan;
import dev.shunter.sql.algebra.PlanExpressions;
import dev.shunter.sql.algebra.PlanFactory;
import dev.shunter.sql.algebra.PlanProperties;
import dev.shunter.sql.syntax.Query.CommonTable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** Binds one WITH clause. A common table is inlined unless it is reused or volatile. */
final class CommonTableBinder {
  private record Definition(int relationId, PlanNode plan, boolean isNeverMaterialized) {}

  private final BindingContext context;
  private final PlanFactory factory;
  private final Set<String> startedNames = new HashSet<>();
  private final List<Definition> definitions = new ArrayList<>();

  CommonTableBinder(BindingContext context) {
    this.context = context;
    factory = context.getFactory();
  }

  /**
   * Binds {@code tables}, then a body with {@code bodyBinder} in the scope that has their names.
   */
  BoundQuery bindWithTables(
      List<CommonTable> tables, Scope outer, Function<Scope, BoundQuery> bodyBinder) {
    Map<String, CommonTableBinding> bindings = new LinkedHashMap<>();
    Scope scope = new Scope(outer, outer.block(), Source.EMPTY, bindings);
    Set<String> names = new HashSet<>();
    for (CommonTable table : tables) {
      if (!names.add(table.name())) {
        throw createError(
            SqlState.DUPLICATE_ALIAS,
            table.offset(),
            "WITH query name " + quote(table.name()) + " specified more than once");
      }
      if (table.isRecursive()) {
        // With RECURSIVE, an item can use later ones, which are then bound on their first use.
        bindings.put(table.name(), offset -> defineTable(table, scope).createUse(offset));
      }
    }
    tables.forEach(table -> defineTable(table, scope));
    BoundQuery body = bodyBinder.apply(scope);
    PlanNode plan = body.input();
    for (Definition definition : definitions.reversed()) {
      plan = addDefinition(definition, plan);
    }
    return new BoundQuery(plan, body.names(), body.outputs());
  }

  /** Binds {@code table} unless it is bound already, and adds its name to {@code scope}. */
  private CommonTableBinding defineTable(CommonTable table, Scope scope) {
    if (!startedNames.add(table.name())) {
      return requireNonNull(scope.findCommonTable(table.name()));
    }
    if (table.isRecursive()) {
      scope
          .commonTables()
          .put(
              table.name(),
              offset -> {
                throw createUnsupported(offset, "mutual recursion between WITH items");
              });
    }
    BoundQuery query =
        table.isRecursive()
            ? new RecursionBinder(context, table).bindDefinition(scope)
            : new QueryBinder(context).bindQuery(table.query(), scope);
    if (TraversalBinder.hasClauses(table) && !(query.input() instanceof Recursion)) {
      throw createError(
          SqlState.SYNTAX_ERROR,
          table.offset(),
          "SEARCH and CYCLE need a recursive query without a WITH clause of its own");
    }
    if (table.isRecursive() || !table.columnNames().isEmpty()) {
      context.recordPositionalUse(query.input());
    }
    OrderedPlan ordered = OrderedPlan.exposeOrder(query.projectOutputs(context), factory);
    Definition definition =
        new Definition(factory.createRelationId(), ordered.plan(), table.isNeverMaterialized());
    if (PlanProperties.hasExactlyOneRow(definition.plan())) {
      context.recordOneRowRelation(definition.relationId());
    }
    definitions.add(definition);
    CommonTableBinding binding =
        createBinding(
            definition.relationId(),
            definition.plan().columns(),
            getColumnNames(table, query),
            ordered.keys());
    scope.commonTables().put(table.name(), binding);
    return binding;
  }

  private PlanNode addDefinition(Definition definition, PlanNode body) {
    PlanNode plan = definition.plan();
    int useCount = CommonTables.findReferences(body, definition.relationId()).size();
    boolean isWorthSharing =
        useCount > 1
            && !(definition.isNeverMaterialized() && !PlanProperties.readsComputedRows(plan))
            && !(plan instanceof Project project && project.input().equals(Nodes.ONE_ROW))
            && !(PlanProperties.isRepeatable(plan)
                && !PlanExpressions.collectFreeColumns(plan).isEmpty());
    return isWorthSharing || (useCount > 0 && PlanProperties.isVolatile(plan))
        ? new With(definition.relationId(), plan, body)
        : CommonTables.inlineDefinition(body, definition.relationId(), plan, factory);
  }

  /**
   * Binds a name to a relation; columns beyond {@code names} are read but cannot be named. Each use
   * sorts by {@code ordering}, so that the order is known before the definition is inlined; a sort
   * that nothing depends on is removed later.
   */
  CommonTableBinding createBinding(
      int relationId, List<Column> columns, List<String> names, List<SortKey> ordering) {
    return _ -> {
      PlanNode reference = Nodes.createReference(relationId, factory.copyColumns(columns));
      List<SortKey> keys = ColumnMapper.renameSortKeys(ordering, columns, reference.columns());
      return new CommonTableBinding.Use(
          keys.isEmpty() ? reference : new Sort(reference, keys), names);
    };
  }

  static List<String> getColumnNames(CommonTable table, BoundQuery query) {
    return FromBinder.renameColumns(
        query.names(), table.columnNames(), "WITH query " + quote(table.name()), table.offset());
  }
}
