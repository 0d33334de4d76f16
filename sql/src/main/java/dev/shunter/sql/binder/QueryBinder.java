package dev.shunter.sql.binder;

import static dev.shunter.sql.lexer.SqlErrors.createSyntaxError;
import static dev.shunter.sql.lexer.SqlErrors.locateErrors;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Union;
import dev.shunter.core.plan.PlanNode.Values;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.Types;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.lexer.SqlErrors;
import dev.shunter.sql.lexer.SqlLimit;
import dev.shunter.sql.parameter.Constants;
import dev.shunter.sql.syntax.Query;
import dev.shunter.sql.syntax.Query.SelectItem;
import dev.shunter.sql.syntax.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** Resolves the names and types of a query, and builds its plan with correlated joins. */
public final class QueryBinder {
  private static final Query.Select SELECT_ALL =
      new Query.Select(
          null,
          List.of(new SelectItem(new Term.Star(List.of(), -1), null)),
          List.of(),
          null,
          null,
          null,
          Map.of());

  private final BindingContext context;

  public QueryBinder(BindingContext context) {
    this.context = context;
  }

  public BoundQuery bindQuery(Query query) {
    return bindQuery(query, Scope.createRoot());
  }

  /** Binds an argument of EXECUTE to an expression of type {@code type} without columns. */
  public Expression bindArgument(Term term, Type type) {
    TermBinder terms = new TermBinder(context, Scope.createRoot());
    Expression value = terms.bindInClause(Clause.EXECUTE, term);
    if (Constants.hasColumns(value)) {
      throw SqlErrors.createUnsupported(term.offset(), "a subquery in an EXECUTE parameter");
    }
    return terms.coercer.coerceArgument(value, type, "EXECUTE", term.offset());
  }

  BoundQuery bindQuery(Query query, Scope outer) {
    context.countQueryBlock();
    return new CommonTableBinder(context)
        .bindWithTables(query.commonTables(), outer, scope -> bindBody(query, scope));
  }

  private BoundQuery bindBody(Query query, Scope outer) {
    return switch (query.body()) {
      case Query.Select select -> {
        QueryBlock block = new QueryBlock(select.windows());
        Source source = new FromBinder(context, outer, block).bindFrom(select.from());
        yield new SelectBinder(context, outer.enterBlock(block, source), select)
            .bindSelect(query.ordering(), query.limit());
      }
      case Query.ValueRows values ->
          sortAndLimit(bindValues(values.rows(), outer, row -> row), query, outer);
      case Query.SetOperation operation -> {
        List<BoundQuery> operands =
            operation.operands().stream().map(operand -> bindQuery(operand, outer)).toList();
        operands.forEach(operand -> context.recordPositionalUse(operand.input()));
        yield sortAndLimit(
            new SetOperationBinder(context).combineOperands(operation, operands), query, outer);
      }
    };
  }

  private BoundQuery sortAndLimit(BoundQuery body, Query query, Scope outer) {
    if (!query.isSortedOrLimited()) {
      return body;
    }
    PlanNode plan = body.projectOutputs(context);
    Source source = Source.createRelation(null, "", plan, body.names(), plan.columns());
    return new SelectBinder(context, outer.enterBlock(new QueryBlock(Map.of()), source), SELECT_ALL)
        .bindSelect(query.ordering(), query.limit());
  }

  /** {@code conversion} applies to each row before the columns get their common types. */
  BoundQuery bindValues(
      List<List<Term>> termRows, Scope outer, UnaryOperator<List<Expression>> conversion) {
    QueryBlock block = new QueryBlock(Map.of());
    TermBinder terms = new TermBinder(context, outer.enterBlock(block, Source.EMPTY));
    List<List<Expression>> rows = new ArrayList<>();
    for (List<Term> row : termRows) {
      rows.add(
          block.bindInClause(
              Clause.VALUES, () -> new CompositeBinder(terms).bindExpandedTerms(row)));
      if (rows.getLast().size() != rows.getFirst().size()) {
        throw createSyntaxError(
            row.getFirst().offset(), "VALUES lists must all be the same length");
      }
      SqlLimit.OUTPUT_COLUMNS.checkCount(rows.getLast().size());
    }
    rows.replaceAll(conversion);
    List<Column> columns = new ArrayList<>();
    List<Term> firstTerms = termRows.getFirst();
    while (columns.size() < rows.getFirst().size()) {
      Term first = firstTerms.get(Math.min(columns.size(), firstTerms.size() - 1));
      List<Type> candidates = rows.stream().map(row -> row.get(columns.size()).type()).toList();
      Type type = locateErrors(first.offset(), () -> Types.findCommonType(candidates, "VALUES"));
      columns.add(context.getFactory().createColumn("column" + (columns.size() + 1), type));
    }
    List<Type> types = columns.stream().map(Column::type).toList();
    rows.replaceAll(row -> terms.coercer.coerceEach(row, types));
    PlanNode plan =
        block.getPending(Pending.class).isEmpty()
            ? new Values(columns, rows)
            : new Union(rows.stream().map(row -> planRow(row, columns, block)).toList(), columns);
    return BoundQuery.createFromPlan(plan, columns.stream().map(Column::name).toList());
  }

  /** Plans a row of VALUES that may hold subqueries. */
  private PlanNode planRow(List<Expression> row, List<Column> columns, QueryBlock block) {
    PlanBuilder builder = new PlanBuilder(context, block, Nodes.ONE_ROW);
    List<Expression> values = row.stream().map(builder::prepareValue).toList();
    return Nodes.createProject(
        builder.getPlan(), context.getFactory().copyColumns(columns), values);
  }
}
