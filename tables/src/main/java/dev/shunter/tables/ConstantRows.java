package dev.shunter.tables;

import com.google.common.collect.Lists;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.evaluator.ExpressionCompiler;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSource;
import dev.shunter.core.vector.BatchWriter;
import dev.shunter.sql.PreparedQuery;
import dev.shunter.sql.QueryTemplate;
import dev.shunter.sql.parameter.Constants;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The values of an INSERT that has only literals and parameters. Drivers send one for each row, and
 * these need neither a plan nor a round to the other planners.
 */
public record ConstantRows(List<Batch> batches) implements BatchSource {
  /** Returns null if the query has to run, which includes the case of an invalid value. */
  public static @Nullable ConstantRows tryEvaluate(
      PreparedQuery query,
      List<@Nullable Object> parameters,
      EvaluationContext context,
      EvaluationContext literalContext) {
    QueryTemplate template = query.getTemplate();
    List<List<Expression>> rows = findRows(template.getPlan());
    if (rows == null
        || rows.stream().flatMap(List::stream).anyMatch(cell -> !isConvertedValue(cell))
        || !template.getRelationUses().isEmpty()
        || template.getClientParameterTypes().stream()
            .anyMatch(type -> type.containsKind(TypeKind.ENUM))) {
      return null;
    }
    List<Batch> batches = new ArrayList<>(1);
    BatchWriter writer = new BatchWriter(template.getOutputTypes(), batches::add);
    try {
      EvaluationContext bound = query.bindParameters(parameters, context, literalContext);
      for (List<Expression> row : rows) {
        for (int index = 0; index < row.size(); index++) {
          writer
              .getColumn(index)
              .appendValue(ExpressionCompiler.evaluateConstant(row.get(index), bound));
        }
        writer.endRow();
      }
    } catch (SqlException _) {
      return null;
    }
    writer.finish();
    return new ConstantRows(batches);
  }

  /** Returns null unless {@code plan} is VALUES, whose columns projections may select. */
  private static @Nullable List<List<Expression>> findRows(PlanNode plan) {
    if (plan instanceof PlanNode.Project(var input, var assignments)
        && findRows(input) instanceof List<List<Expression>> rows) {
      List<Column> columns = input.columns();
      return Lists.transform(
          rows,
          row ->
              assignments.stream()
                  .map(
                      each ->
                          each.expression() instanceof Expression.ColumnReference(var column)
                              ? row.get(columns.indexOf(column))
                              : each.expression())
                  .toList());
    }
    return plan instanceof PlanNode.Values values ? values.rows() : null;
  }

  private static boolean isConvertedValue(Expression cell) {
    return cell instanceof Expression.Cast cast
        ? isConvertedValue(cast.operand())
        : Constants.isValue(cell);
  }

  @Override
  public long getRowCount() {
    return batches.stream().mapToLong(Batch::rowCount).sum();
  }

  @Override
  public Iterator<Batch> readBatches() {
    return batches.iterator();
  }

  @Override
  public void close() {}
}
