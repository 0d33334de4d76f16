package dev.shunter.connector.neo4j.cypher;

import static dev.shunter.connector.sql.UnsupportedPushdownException.requireSupport;
import static java.util.Objects.requireNonNull;

import dev.shunter.connector.neo4j.cypher.CypherStatement.Output;
import dev.shunter.connector.neo4j.cypher.Term.Origin;
import dev.shunter.connector.neo4j.schema.CypherNames;
import dev.shunter.connector.neo4j.schema.GraphTable;
import dev.shunter.connector.neo4j.schema.GraphTable.StoredColumn;
import dev.shunter.connector.neo4j.schema.Source;
import dev.shunter.connector.neo4j.schema.TableDeclaration;
import dev.shunter.connector.neo4j.schema.UnknownProperties;
import dev.shunter.connector.sql.UnsupportedPushdownException;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.InferredSchema;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.Assignment;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.plan.SortKey;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.vector.Batch;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Translates a fragment into one Cypher statement. */
public final class CypherGenerator {
  /** Neo4j's top-N adds the offset to the count as integers. */
  private static final long MAXIMUM_LIMIT = 1_000_000_000;

  private final StatementContext context;

  /**
   * The tables that {@link InferredSchema#readsAllFields} holds for, by their element's variable.
   */
  private final Map<String, GraphTable> completeTables = new HashMap<>();

  /** Whether the next scan gets the predicate that selects one part of its rows. */
  private boolean needsPartPredicate;

  /** The variables of the latest scan's element and endpoints. */
  private List<String> scanVariables = List.of();

  private CypherGenerator(StatementContext context, boolean isPartitioned) {
    this.context = context;
    needsPartPredicate = isPartitioned;
  }

  /**
   * @param arguments null to test support and to get the text for EXPLAIN
   * @param prefersRowList asks for a {@link RowList}, unless the rows are ordered
   * @throws UnsupportedPushdownException unless Cypher evaluates the fragment exactly
   */
  public static CypherStatement generateStatement(
      PlanNode fragment, @Nullable FragmentArguments arguments, boolean prefersRowList) {
    return generateStatement(fragment, arguments, prefersRowList, RowIdentity.NONE);
  }

  /** Any other {@code identity} than NONE needs a filter and projection of one table. */
  public static CypherStatement generateStatement(
      PlanNode fragment,
      @Nullable FragmentArguments arguments,
      boolean prefersRowList,
      RowIdentity identity) {
    return translateFragment(fragment, arguments, prefersRowList, false, identity);
  }

  /**
   * Returns statements whose results are disjoint parts of the fragment's, or else one statement.
   *
   * @param partCounter gives the number of parts for the fragment's tables, if it searches no index
   */
  public static List<CypherStatement> generateParts(
      PlanNode fragment,
      FragmentArguments arguments,
      boolean prefersRowList,
      ToIntFunction<List<TableDeclaration>> partCounter) {
    CypherStatement statement = generateStatement(fragment, arguments, prefersRowList);
    boolean isScan = isRowWise(fragment) && !statement.isSearch();
    int scanPartCount = isScan ? partCounter.applyAsInt(statement.tables()) : 1;
    return scanPartCount > 1
        ? translateFragment(fragment, arguments, prefersRowList, true, RowIdentity.NONE)
            .splitByNodes(scanPartCount)
        : statement.splitByKeys();
  }

  /** Tests whether no index search, sent key or limit selects the rows of {@code node}'s tables. */
  public static boolean isFullScan(PlanNode node) {
    return switch (node) {
      case PlanNode.SentTable _ -> false;
      case PlanNode.Limit limit when !(limit.input() instanceof PlanNode.Sort) -> false;
      case PlanNode.Filter filter when maySearchIndex(filter) -> false;
      default -> Plans.getChildren(node).stream().allMatch(CypherGenerator::isFullScan);
    };
  }

  private static boolean maySearchIndex(PlanNode.Filter filter) {
    try {
      return generateStatement(filter, null, false).isSearch();
    } catch (UnsupportedPushdownException _) {
      // The filter translates only as a part of its fragment.
      return true;
    }
  }

  private static CypherStatement translateFragment(
      PlanNode fragment,
      @Nullable FragmentArguments arguments,
      boolean prefersRowList,
      boolean isPartitioned,
      RowIdentity identity) {
    StatementContext context = new StatementContext(arguments);
    CypherGenerator generator = new CypherGenerator(context, isPartitioned);
    Block block = generator.translateNode(fragment);
    List<Term> terms = fragment.columns().stream().map(block::getTerm).toList();
    List<Output> outputs = new ArrayList<>();
    boolean isRowList = prefersRowList && block.getOrderClause().isEmpty();
    StringJoiner unknownProperties = new StringJoiner(", ", " + [", "]").setEmptyValue("");
    terms.forEach(term -> outputs.add(generator.createOutput(term, unknownProperties)));
    requireSupport(
        generator.completeTables.isEmpty() || preservesRows(fragment),
        "an operator that hides the properties of a table of which all columns are read");
    String clauses = block.formatClauses();
    // EXPLAIN shows the names, and a large scan is a fifth faster with them.
    String row =
        (arguments == null || isPartitioned || identity == RowIdentity.CHECKED
                ? RowExpression.formatLiteral(terms)
                : RowExpression.formatParameterized(terms, context))
            + unknownProperties
            + identity.formatSuffix(generator.scanVariables);
    return context.createStatement(
        clauses + "\nRETURN " + row + " AS row" + block.getOrderClause(),
        isRowList ? clauses + RowList.formatReturn(row) : null,
        outputs,
        isRowWise(fragment));
  }

  /** The first id of each element of {@link #completeTables} extends {@code unknownProperties}. */
  private Output createOutput(Term term, StringJoiner unknownProperties) {
    if (!(term.origin() instanceof Origin origin)) {
      return new Output(term.type(), null, term.scale(), null);
    }
    GraphTable table = term.isElementId() ? completeTables.remove(origin.variable()) : null;
    if (table != null) {
      List<@Nullable Object> properties = new ArrayList<>();
      table.columns().forEach(column -> properties.add(column.property()));
      unknownProperties.add(
          UnknownProperties.formatExpression(origin.variable(), context.addKeyList(properties)));
    }
    return new Output(term.type(), origin.column(), term.scale(), table);
  }

  /** Tests whether {@code node} has no join, union or grouping. */
  private static boolean preservesRows(PlanNode node) {
    List<PlanNode> children = Plans.getChildren(node);
    return !(node instanceof PlanNode.Aggregate)
        && children.size() <= 1
        && children.stream().allMatch(CypherGenerator::preservesRows);
  }

  private static boolean isRowWise(PlanNode node) {
    return switch (node) {
      case PlanNode.Scan _ -> true;
      case PlanNode.Filter filter -> isRowWise(filter.input());
      case PlanNode.Project project -> isRowWise(project.input());
      case PlanNode.Join join ->
          join.kind() == JoinKind.INNER && isRowWise(join.left()) && isRowWise(join.right());
      default -> false;
    };
  }

  private Block translateNode(PlanNode node) {
    return switch (node) {
      case PlanNode.Scan scan -> translateScan(scan);
      case PlanNode.SentTable table -> translateSentTable(table);
      case PlanNode.Filter filter -> translateFilter(filter);
      case PlanNode.Project project -> translateProject(project);
      case PlanNode.Join join ->
          new JoinTranslator(context)
              .translateJoin(join, translateNode(join.left()), translateNode(join.right()));
      case PlanNode.Aggregate aggregate ->
          new AggregateTranslator(context, translateNode(aggregate.input()))
              .translateAggregate(aggregate);
      case PlanNode.Sort sort -> translateSort(sort);
      case PlanNode.Limit limit -> translateLimit(limit);
      case PlanNode.Union union -> translateUnion(union);
      default -> throw new UnsupportedPushdownException("this operator");
    };
  }

  private Block translateScan(PlanNode.Scan scan) {
    GraphTable table = (GraphTable) requireNonNull(scan.table().handle());
    TableDeclaration declaration = table.declaration();
    List<String> variables =
        List.of(context.createVariable(), context.createVariable(), context.createVariable());
    Block block = new Block();
    block.addPattern(
        declaration.formatPattern(variables.get(0), variables.get(1), variables.get(2)));
    context.addTable(declaration);
    scanVariables = declaration.isNode(Source.ENTITY) ? variables.subList(0, 1) : variables;
    if (InferredSchema.readsAllFields(scan)) {
      completeTables.put(variables.getFirst(), table);
    }
    if (needsPartPredicate) {
      needsPartPredicate = false;
      // Neo4j applies a predicate on the start node before it reads that node's relationships.
      block.addPredicate(
          CypherStatement.formatPartPredicate(
              variables.get(declaration.isNode(Source.ENTITY) ? 0 : 1)));
    }
    if (table.uniqueKey() != null) {
      context.addUniqueKey(table.uniqueKey());
    }
    String sequenceProperty = declaration.sequenceProperty();
    if (sequenceProperty != null) {
      block.addPredicate(
          "NOT coalesce(%s.%s > %s, false)"
              .formatted(
                  variables.getFirst(),
                  CypherNames.quoteName(sequenceProperty),
                  context.addSequenceBound(declaration)));
    }
    String excludedLabel = declaration.excludedLabel();
    if (excludedLabel != null) {
      block.addPredicate(
          "NOT " + variables.getFirst() + ":" + CypherNames.quoteName(excludedLabel));
    }
    for (int index = 0; index < scan.columns().size(); index++) {
      StoredColumn stored = table.columns().get(scan.columnIndexes().get(index));
      TableColumn column = scan.table().columns().get(scan.columnIndexes().get(index));
      Origin origin =
          new Origin(
              variables.get(stored.source().ordinal()),
              declaration.isNode(stored.source()),
              stored);
      String text =
          stored.isElementId()
              ? origin.formatAccess()
              : Guards.readProperty(origin.formatAccess(), column.type());
      if (text != null && stored.isKey()) {
        text = Guards.checkNotNull(text);
      }
      block.putTerm(
          scan.columns().get(index),
          new Term(
              column.type(),
              text,
              Math.max(0, column.type().scale()),
              origin.formatAccess(),
              origin));
    }
    return block;
  }

  private Block translateSentTable(PlanNode.SentTable table) {
    List<Column> columns = table.columns();
    int[] scales = new int[columns.size()];
    Arrays.fill(scales, -1);
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (Batch batch : context.getSentTable(table.tableIndex())) {
      for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
        List<@Nullable Object> row = new ArrayList<>(columns.size());
        for (int index = 0; index < columns.size(); index++) {
          Object value = batch.getColumn(index).getValue(rowIndex);
          if (value instanceof BigDecimal decimal) {
            requireSupport(
                scales[index] < 0 || scales[index] == decimal.scale(),
                "a numeric column of several scales");
            scales[index] = decimal.scale();
          }
          row.add(
              value instanceof Double
                  ? value
                  : StatementContext.encodeValue(value, columns.get(index).type(), scales[index]));
        }
        rows.add(row);
      }
    }
    Block block = new Block();
    String variable = context.createVariable();
    block.addClause("UNWIND " + context.addParameter(rows) + " AS " + variable);
    for (int index = 0; index < columns.size(); index++) {
      Column column = columns.get(index);
      StatementContext.requireOperable(column.type());
      String value = variable + "[" + index + "]";
      String text =
          column.type().kind() == TypeKind.DOUBLE ? Guards.checkRange(value, column.type()) : value;
      block.putTerm(column, new Term(column.type(), text, Math.max(0, scales[index]), value, null));
    }
    return block;
  }

  private Block translateFilter(PlanNode.Filter filter) {
    Block block = translateNode(filter.input());
    PredicateTranslator translator = new PredicateTranslator(context, block.getTerms());
    Expressions.splitConjuncts(filter.predicate())
        .forEach(conjunct -> block.addPredicate(translator.translateConjunct(conjunct)));
    return block;
  }

  private Block translateProject(PlanNode.Project project) {
    Block block = translateNode(project.input());
    ExpressionTranslator translator = new ExpressionTranslator(context, block.getTerms());
    Map<Column, Term> terms = new HashMap<>();
    for (Assignment assignment : project.assignments()) {
      terms.put(assignment.column(), translator.translate(assignment.expression()));
    }
    block.getTerms().clear();
    block.getTerms().putAll(terms);
    return block;
  }

  private Block translateSort(PlanNode.Sort sort) {
    Block block = translateNode(sort.input());
    List<String> keys = new ArrayList<>();
    for (SortKey key : sort.keys()) {
      Term term = block.getTerm(key.column());
      // Cypher orders NULL as the largest value, as SQL does by default.
      if (key.isNullsFirst() != key.isDescending()) {
        keys.add(term.getText() + " IS NULL" + (key.isNullsFirst() ? " DESC" : ""));
      }
      keys.add(term.getComparedText() + (key.isDescending() ? " DESC" : ""));
    }
    block.setOrderClause(keys.isEmpty() ? "" : " ORDER BY " + String.join(", ", keys));
    return block;
  }

  private Block translateLimit(PlanNode.Limit limit) {
    requireSupport(limit.tieKeys().isEmpty(), "WITH TIES");
    Block block = translateNode(limit.input());
    block.addClause(
        "WITH *"
            + block.getOrderClause()
            + formatBound(" SKIP ", limit.offset())
            + formatBound(" LIMIT ", limit.count()));
    return block;
  }

  private String formatBound(String keyword, Expression bound) {
    if (!(context.evaluateConstant(bound, 1L) instanceof Long rowCount)) {
      return "";
    }
    requireSupport(rowCount >= 0 && rowCount <= MAXIMUM_LIMIT, "a negative or very large limit");
    return keyword + context.addParameter(rowCount);
  }

  private Block translateUnion(PlanNode.Union union) {
    Block block = new Block();
    List<String> variables = union.columns().stream().map(_ -> context.createVariable()).toList();
    String marker = "true AS " + context.createVariable();
    List<String> branches = new ArrayList<>();
    for (PlanNode input : union.inputs()) {
      Block branch = translateNode(input);
      List<String> items = new ArrayList<>(List.of(marker));
      for (int index = 0; index < variables.size(); index++) {
        Column column = union.columns().get(index);
        Term term = branch.getTerm(input.columns().get(index));
        requireSupport(
            branches.isEmpty() || block.getTerm(column).scale() == term.scale(),
            "a union of different scales");
        block.putTerm(column, new Term(column.type(), variables.get(index), term.scale()));
        items.add(term.getText() + " AS " + variables.get(index));
      }
      branches.add(branch.formatClauses() + " RETURN " + String.join(", ", items));
    }
    block.addClause("CALL () { " + String.join("\nUNION ALL ", branches) + " }");
    return block;
  }
}
