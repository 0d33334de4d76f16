package dev.shunter.tables;

import com.google.common.collect.Streams;
import com.google.common.primitives.Ints;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.expression.CompiledExpression;
import dev.shunter.core.expression.evaluator.ExpressionCompiler;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.text.Quoting;
import dev.shunter.core.vector.Batch;
import dev.shunter.executor.batch.Batches;
import dev.shunter.pgwire.ResultColumn;
import dev.shunter.sql.AnalysisContext;
import dev.shunter.sql.PreparedQuery;
import dev.shunter.sql.QueryTemplate;
import dev.shunter.sql.Statement;
import dev.shunter.sql.StatementText;
import dev.shunter.sql.syntax.Write;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Expressions over the columns of one table: a default, a check or RETURNING. They are analyzed as
 * a query of that table, whose projections are then applied to the rows that are being written.
 */
final class RowExpressions {
  private final PreparedQuery query;
  private final EvaluationContext context;
  private final UnaryOperator<Batch> evaluator;

  /** {@code origin} is null for a clause of the running statement. */
  private RowExpressions(
      TableSession session,
      TableDefinition table,
      String clause,
      String text,
      @Nullable StoredExpression origin) {
    try {
      AnalysisContext current = session.createAnalysisContext(List.of());
      AnalysisContext analysisContext =
          origin == null
              ? current
              : new AnalysisContext(
                  current.catalog(),
                  origin.searchPath(),
                  current.timeZone(),
                  List.of(),
                  current.hasHiddenRows());
      Statement statement =
          session.getServices().analyzer().analyze(new StatementText(text), analysisContext);
      query =
          statement instanceof Statement.ChangeTable change
              ? Objects.requireNonNull(change.query())
              : ((Statement.Query) statement).query();
      QueryTemplate template = query.getTemplate();
      if (template.getRelationUses().size() > 1
          || template.getTables().size() > 1
          || !template.getClientParameterTypes().isEmpty()) {
        throw createUnsupported(clause);
      }
      if (!(template.getTables().getFirst().handle() instanceof TableHandle handle
          && handle.definition().equals(table))) {
        throw TableCommit.createConflict(table.name());
      }
      evaluator = compilePlan(template.getPlan(), clause);
      EvaluationContext statementContext = session.getEvaluationContext();
      context =
          query
              .bindParameters(
                  List.of(),
                  statementContext,
                  origin == null ? statementContext : origin.createLiteralContext(session))
              .withCancellation(session.getCancellation());
    } catch (SqlException error) {
      // The position refers to the generated text.
      throw error.withPosition(0);
    }
  }

  static RowExpressions compileDefault(
      TableSession session, TableDefinition table, TableDefinition.ColumnDefinition column) {
    // The alias hides the table's columns, which a default must not use.
    return new RowExpressions(
        session,
        table,
        "DEFAULT",
        "INSERT INTO %1$s (%2$s) SELECT %3$s FROM (SELECT FROM %1$s) AS hidden"
            .formatted(
                table.quoteName(),
                Quoting.quoteIdentifier(column.name()),
                column.findDefaultText()),
        column.defaultValue());
  }

  /** The only output is true for the rows that violate {@code condition}. */
  static RowExpressions compileCheck(
      TableSession session, TableDefinition table, StoredExpression condition) {
    // An alias would hide the table from a column that is also qualified with the schema.
    String alias =
        condition.tableName().equals(table.name().name())
            ? ""
            : " AS " + Quoting.quoteIdentifier(condition.tableName());
    return new RowExpressions(
        session,
        table,
        "CHECK",
        "SELECT (%s) IS FALSE FROM %s%s".formatted(condition.text(), table.quoteName(), alias),
        condition);
  }

  static RowExpressions compileReturning(
      TableSession session, TableDefinition table, Write.Options options) {
    String alias = Objects.requireNonNullElse(options.alias(), table.name().name());
    return new RowExpressions(
        session,
        table,
        "RETURNING",
        "SELECT %s FROM %s AS %s"
            .formatted(options.returningText(), table.quoteName(), Quoting.quoteIdentifier(alias)),
        null);
  }

  List<ResultColumn> listColumns() {
    QueryTemplate template = query.getTemplate();
    return Streams.zip(
            template.getOutputNames().stream(),
            template.getOutputTypes().stream(),
            ResultColumn::new)
        .toList();
  }

  /** Returns the names of the table's columns that the expressions use. */
  Set<String> getUsedColumnNames() {
    return query.getTemplate().getRelationUses().getFirst().columnNames();
  }

  /** {@code rows} has all columns of the table, or none for a default. */
  Batch evaluateRows(Batch rows) {
    return evaluator.apply(rows);
  }

  private UnaryOperator<Batch> compilePlan(PlanNode node, String clause) {
    if (node instanceof PlanNode.Scan scan) {
      int[] columnIndexes = Ints.toArray(scan.columnIndexes());
      return rows -> Batches.selectColumns(rows, columnIndexes);
    }
    if (!(node instanceof PlanNode.Project project)) {
      throw createUnsupported(clause);
    }
    UnaryOperator<Batch> input = compilePlan(project.input(), clause);
    List<CompiledExpression> outputs =
        project.assignments().stream()
            .map(each -> ExpressionCompiler.compile(each.expression(), project.input().columns()))
            .toList();
    return rows -> {
      Batch inputRows = input.apply(rows);
      return new Batch(
          outputs.stream().map(output -> output.evaluate(inputRows, context)).toList(),
          rows.rowCount());
    };
  }

  private static SqlException createUnsupported(String clause) {
    return SqlException.createUnsupported(
        "a subquery, a parameter, or an aggregate, window or set-returning call in " + clause);
  }
}
