package dev.shunter.connector.sql;

import static dev.shunter.connector.sql.UnsupportedPushdownException.requireSupport;

import dev.shunter.connector.sql.SelectBlock.Stage;
import dev.shunter.connector.sql.SqlDialect.Relation;
import dev.shunter.connector.sql.SqlStatement.Binding;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.connector.PushdownRejectedException;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.Assignment;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Apply;
import dev.shunter.core.plan.PlanNode.Correlation;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.Limit;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.PlanNode.SentTable;
import dev.shunter.core.plan.PlanNode.Sort;
import dev.shunter.core.plan.PlanNode.Union;
import dev.shunter.core.plan.PlanNode.Window;
import dev.shunter.core.type.Type;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Generates the SELECT statement of a fragment. */
public final class StatementGenerator {
  /** The limit of the PostgreSQL protocol, which is the lowest among the engines. */
  private static final int MAXIMUM_BINDING_COUNT = 65_535;

  private final SqlDialect dialect;
  private int aliasCount;

  private StatementGenerator(SqlDialect dialect) {
    this.dialect = dialect;
  }

  /** Returns the statement, or null if {@code dialect} cannot evaluate the fragment exactly. */
  public static @Nullable SqlStatement tryGenerate(PlanNode fragment, SqlDialect dialect) {
    try {
      return new StatementGenerator(dialect).generateStatement(fragment);
    } catch (UnsupportedPushdownException _) {
      return null;
    }
  }

  /**
   * Generates the statement of one execution, with a dialect that knows that execution's values.
   *
   * @throws PushdownRejectedException if a value cannot be handled exactly
   */
  public static SqlStatement generateOrReject(
      PlanNode fragment, SqlDialect dialect, String backend) {
    try {
      return new StatementGenerator(dialect).generateStatement(fragment);
    } catch (UnsupportedPushdownException exception) {
      throw new PushdownRejectedException(backend, String.valueOf(exception.getMessage()));
    }
  }

  private SqlStatement generateStatement(PlanNode fragment) {
    SelectBlock block = translateNode(fragment);
    List<SqlExpression> values = block.getTranslator().getColumns(fragment.columns());
    List<String> selectList = new ArrayList<>(values.stream().map(dialect::formatOutput).toList());
    List<Type> types = new ArrayList<>(fragment.columns().stream().map(Column::type).toList());
    List<Integer> scaledColumns = new ArrayList<>();
    for (int index = 0; index < values.size(); index++) {
      String scale = values.get(index).displayScale();
      if (scale != null) {
        scaledColumns.add(index);
        selectList.add(dialect.formatOutput(new SqlExpression(scale, Type.INTEGER)));
        types.add(Type.INTEGER);
      }
    }
    List<Binding> bindings = new ArrayList<>();
    String text =
        dialect.getPlaceholders().numberMarkers(block.formatSelect(selectList, true), bindings);
    requireSupport(bindings.size() <= MAXIMUM_BINDING_COUNT, "this number of parameters");
    return new SqlStatement(text, bindings, types, scaledColumns);
  }

  private SelectBlock translateNode(PlanNode node) {
    return switch (node) {
      case Scan scan -> translateScan(scan);
      case SentTable table -> translateSentTable(table);
      case Filter(var input, var predicate) -> applyFilter(translateNode(input), predicate);
      case Project project -> translateProject(project);
      case Join join ->
          new JoinTranslator(dialect, this::createAlias)
              .translateJoin(join, translateNode(join.left()), translateNode(join.right()));
      case Apply apply -> translateApply(apply);
      case Aggregate aggregate ->
          AggregationTranslator.applyAggregate(
              dialect, translateInput(aggregate.input(), Stage.FILTERED), aggregate);
      case Window window -> translateWindow(window);
      case Sort sort -> translateSort(sort);
      case Limit limit -> translateLimit(limit);
      case Union union -> translateUnion(union);
      default -> throw new UnsupportedPushdownException(node.getClass().getSimpleName());
    };
  }

  private SelectBlock translateInput(PlanNode input, Stage lastStage) {
    return nestIfAfter(translateNode(input), lastStage);
  }

  private SelectBlock nestIfAfter(SelectBlock block, Stage lastStage) {
    return block.stage.compareTo(lastStage) > 0 ? block.nestAs(createAlias()) : block;
  }

  private String createAlias() {
    return "_t" + aliasCount++;
  }

  private SelectBlock translateScan(Scan scan) {
    SqlTable table = dialect.getSqlTable(scan.table());
    String alias = createAlias();
    SelectBlock block = new SelectBlock(dialect, dialect.formatScan(scan, table, alias));
    block.isTable = true;
    for (int index = 0; index < scan.columns().size(); index++) {
      int columnIndex = scan.columnIndexes().get(index);
      TableColumn column = scan.table().columns().get(columnIndex);
      block.columns.put(
          scan.columns().get(index),
          dialect.readColumn(
              alias + "." + dialect.quoteIdentifier(column.name()),
              table.storageTypes().get(columnIndex),
              column.type()));
    }
    block.conditions.addAll(dialect.getScanConditions(scan, alias));
    return block;
  }

  private SelectBlock translateSentTable(SentTable table) {
    requireSupport(!table.columns().isEmpty(), "a sent table without columns");
    Relation relation = dialect.translateSentTable(table, createAlias());
    SelectBlock block = new SelectBlock(dialect, relation.fromItem());
    for (int index = 0; index < table.columns().size(); index++) {
      block.columns.put(table.columns().get(index), relation.columns().get(index));
    }
    return block;
  }

  /** Translates to a lateral join, whose subquery reads left columns in place of parameters. */
  private SelectBlock translateApply(Apply apply) {
    requireSupport(
        dialect.isLateralSupported()
            && (apply.kind() == JoinKind.INNER || apply.kind() == JoinKind.LEFT),
        "a lateral join");
    SelectBlock left = translateNode(apply.left()).nestAs(createAlias());
    for (Correlation correlation : apply.correlation()) {
      dialect.correlatedValues.put(
          correlation.parameterIndex(), left.getTranslator().getColumn(correlation.column()));
    }
    SelectBlock right = translateNode(apply.right()).nestBehindBarrier(createAlias());
    left.from += " " + apply.kind() + " JOIN LATERAL " + right.from + " ON TRUE";
    left.columns.putAll(right.columns);
    left.isJoin = true;
    return left;
  }

  /** Applies the conjuncts that cannot fail first, and then the others in their order. */
  private SelectBlock applyFilter(SelectBlock input, Expression predicate) {
    SelectBlock block =
        nestIfAfter(input, dialect.isHavingSupported() ? Stage.GROUPED : Stage.FILTERED);
    List<Expression> fallibleConjuncts = new ArrayList<>();
    for (Expression conjunct : Expressions.splitConjuncts(predicate)) {
      if (block.isFallible(conjunct)) {
        fallibleConjuncts.add(conjunct);
      } else {
        (block.stage == Stage.GROUPED ? block.groupConditions : block.conditions)
            .add(block.getTranslator().translateCondition(conjunct));
      }
    }
    if (fallibleConjuncts.isEmpty()) {
      return block;
    }
    if (!block.isTable || !block.conditions.isEmpty() || block.stage != Stage.FILTERED) {
      block = block.nestBehindBarrier(createAlias());
    }
    String condition = "";
    for (Expression conjunct : fallibleConjuncts.reversed()) {
      String text = block.getTranslator().translateExpression(conjunct).text();
      condition = condition.isEmpty() ? text : "CASE WHEN " + text + " THEN " + condition + " END";
    }
    block.conditions.add(condition);
    return block;
  }

  private SelectBlock translateProject(Project project) {
    SelectBlock block = translateNode(project.input());
    // An engine evaluates a select list also for the rows that LIMIT and OFFSET drop.
    if (block.stage == Stage.LIMITED
        && project.assignments().stream().map(Assignment::expression).anyMatch(block::isFallible)) {
      block = block.nestBehindBarrier(createAlias());
    }
    if (!block.globalAggregates.isEmpty() && !readsAggregate(project, block)) {
      block = block.nestAs(createAlias());
    }
    Map<Column, SqlExpression> columns = new LinkedHashMap<>();
    for (Assignment assignment : project.assignments()) {
      Expression expression = assignment.expression();
      columns.put(assignment.column(), block.getTranslator().translateExpression(expression));
      block.hasComputedColumns |= !(expression instanceof Expression.ColumnReference);
      if (block.isFallible(expression)) {
        block.fallibleColumns.add(assignment.column());
      }
    }
    block.columns = columns;
    return block;
  }

  /** Without an aggregate in its select list, a block without group keys would not aggregate. */
  private static boolean readsAggregate(Project project, SelectBlock block) {
    return project.assignments().stream()
        .anyMatch(
            assignment ->
                assignment.expression() instanceof Expression.ColumnReference(var column)
                    && block.globalAggregates.contains(block.columns.get(column)));
  }

  /** DuckDB refuses a guarded expression as a window's key, so expressions come from a subquery. */
  private SelectBlock translateWindow(Window window) {
    SelectBlock input = translateNode(window.input());
    SelectBlock block =
        input.hasComputedColumns ? input.nestAs(createAlias()) : nestIfAfter(input, Stage.GROUPED);
    // A frame's offsets must remain constants.
    for (Column column : window.input().columns()) {
      SqlExpression value = input.getTranslator().getColumn(column);
      if (value.constant() != null) {
        block.columns.put(column, value);
      }
    }
    return AggregationTranslator.applyWindow(dialect, block, window);
  }

  private SelectBlock translateSort(Sort sort) {
    SelectBlock block = translateInput(sort.input(), Stage.WINDOWED);
    block.ordering = AggregationTranslator.translateOrdering(block, sort.keys());
    return block;
  }

  private SelectBlock translateLimit(Limit limit) {
    requireSupport(limit.tieKeys().isEmpty(), "WITH TIES");
    SelectBlock block = translateInput(limit.input(), Stage.WINDOWED);
    ExpressionTranslator translator = block.getTranslator();
    block.limit =
        dialect.formatLimit(
            translator.translateExpression(limit.count()),
            translator.translateExpression(limit.offset()));
    block.stage = Stage.LIMITED;
    if (limit.count().equals(Limit.BARRIER_COUNT)) {
      block.columns.replaceAll((_, value) -> dialect.hideStatistics(value));
    }
    return block;
  }

  private SelectBlock translateUnion(Union union) {
    String alias = createAlias();
    SelectBlock result = new SelectBlock(dialect, "");
    List<SelectBlock> blocks = union.inputs().stream().map(this::translateNode).toList();
    List<List<String>> selectLists = new ArrayList<>();
    blocks.forEach(_ -> selectLists.add(new ArrayList<>()));
    for (int position = 0; position < union.columns().size(); position++) {
      Column column = union.columns().get(position);
      List<SqlExpression> values = new ArrayList<>();
      for (int input = 0; input < blocks.size(); input++) {
        Column inputColumn = union.inputs().get(input).columns().get(position);
        values.add(blocks.get(input).getTranslator().getColumn(inputColumn));
        if (blocks.get(input).fallibleColumns.contains(inputColumn)) {
          result.fallibleColumns.add(column);
        }
      }
      result.columns.put(
          column, addUnionColumn(dialect.unifyValues(values, column.type()), selectLists, alias));
    }
    StringJoiner from = new StringJoiner(") UNION ALL (", "((", ")) AS " + alias);
    for (int input = 0; input < blocks.size(); input++) {
      from.add(
          blocks.get(input).formatSubquery(SelectBlock.nameItems(selectLists.get(input), alias)));
    }
    result.from = from.toString();
    return result;
  }

  /** Appends one value to each input's select list, and returns the union's column. */
  private static SqlExpression addUnionColumn(
      List<SqlExpression> values, List<List<String>> selectLists, String alias) {
    int itemIndex = selectLists.getFirst().size();
    boolean hasFixedScale = values.stream().allMatch(value -> value.displayScale() == null);
    for (int input = 0; input < values.size(); input++) {
      selectLists.get(input).add(values.get(input).text());
      if (!hasFixedScale) {
        selectLists.get(input).add(values.get(input).getScaleText());
      }
    }
    return new SqlExpression(
            SelectBlock.formatReference(alias, itemIndex), values.getFirst().type())
        .withDisplayScale(hasFixedScale ? null : SelectBlock.formatReference(alias, itemIndex + 1));
  }
}
