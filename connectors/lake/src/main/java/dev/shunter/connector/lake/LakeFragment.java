package dev.shunter.connector.lake;

import static java.util.Objects.requireNonNull;

import dev.shunter.connector.lake.table.DataFile;
import dev.shunter.connector.lake.table.TableHandle;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.CompiledExpression;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.ExpressionFormatter;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.expression.evaluator.ExpressionCompiler;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.function.Volatility;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Limit;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.Vector;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A fragment in the normal form scan, filter, limit, project. */
final class LakeFragment implements PreparedFragment {
  /**
   * A chain of operators, with every expression rewritten over the scan's columns.
   *
   * @param outputs the value of each output column of the chain
   */
  private record Chain(
      Scan scan,
      List<Expression> conjuncts,
      @Nullable Limit limit,
      Map<Column, Expression> outputs) {}

  private record CompiledForm(
      ScanPredicate predicate,
      List<Column> projectionInputs,
      List<CompiledExpression> projections) {}

  private final Chain chain;
  private final List<Expression> outputs;

  /** Compiled on the first execution, because the planner discards most fragments. */
  private volatile @Nullable CompiledForm compiledForm;

  private LakeFragment(Chain chain, List<Expression> outputs) {
    this.chain = chain;
    this.outputs = outputs;
  }

  /** Returns null if {@code fragment} has no normal form. */
  static @Nullable LakeFragment translateFragment(PlanNode fragment) {
    Chain chain = flattenChain(fragment);
    return chain == null
        ? null
        : new LakeFragment(
            chain,
            fragment.columns().stream()
                .map(column -> requireNonNull(chain.outputs().get(column)))
                .toList());
  }

  private static @Nullable Chain flattenChain(PlanNode node) {
    return switch (node) {
      case Scan scan -> {
        Map<Column, Expression> outputs = new HashMap<>();
        scan.columns().forEach(column -> outputs.put(column, new ColumnReference(column)));
        yield new Chain(scan, List.of(), null, outputs);
      }
      case Filter(var input, var predicate) -> {
        Chain chain = flattenChain(input);
        if (chain == null || chain.limit() != null || isVolatile(predicate)) {
          yield null;
        }
        List<Expression> conjuncts = new ArrayList<>(chain.conjuncts());
        conjuncts.addAll(
            Expressions.splitConjuncts(Expressions.replaceColumns(predicate, chain.outputs())));
        yield new Chain(chain.scan(), conjuncts, null, chain.outputs());
      }
      case Project(var input, var assignments) -> {
        Chain chain = flattenChain(input);
        if (chain == null
            || assignments.stream().anyMatch(assignment -> isVolatile(assignment.expression()))) {
          yield null;
        }
        Map<Column, Expression> outputs = new HashMap<>();
        assignments.forEach(
            assignment ->
                outputs.put(
                    assignment.column(),
                    Expressions.replaceColumns(assignment.expression(), chain.outputs())));
        yield new Chain(chain.scan(), chain.conjuncts(), chain.limit(), outputs);
      }
      case Limit limit -> {
        Chain chain = flattenChain(limit.input());
        yield chain == null || chain.limit() != null || !limit.tieKeys().isEmpty()
            ? null
            : new Chain(chain.scan(), chain.conjuncts(), limit, chain.outputs());
      }
      default -> null;
    };
  }

  private static boolean isVolatile(Expression expression) {
    return ExpressionProperties.getVolatility(expression) == Volatility.VOLATILE;
  }

  @Override
  public String getNativeText() {
    StringBuilder text =
        new StringBuilder("READ ")
            .append(getHandle().prefix())
            .append(
                outputs.stream()
                    .map(ExpressionFormatter::format)
                    .collect(Collectors.joining(", ", " (", ")")));
    if (!chain.conjuncts().isEmpty()) {
      text.append(" WHERE ")
          .append(ExpressionFormatter.format(Expressions.combineConjuncts(chain.conjuncts())));
    }
    Limit limit = chain.limit();
    if (limit != null) {
      text.append(" LIMIT ")
          .append(ExpressionFormatter.format(limit.count()))
          .append(" OFFSET ")
          .append(ExpressionFormatter.format(limit.offset()));
    }
    return text.toString();
  }

  /** A limit reads the files in order, so that an offset selects the same rows each time. */
  @Override
  public boolean isSplittable() {
    return chain.limit() == null;
  }

  TableHandle getHandle() {
    return (TableHandle) requireNonNull(chain.scan().table().handle());
  }

  Table getTable() {
    return chain.scan().table();
  }

  Scan getScan() {
    return chain.scan();
  }

  List<Expression> getConjuncts() {
    return chain.conjuncts();
  }

  List<TableColumn> getScannedColumns() {
    return chain.scan().columnIndexes().stream().map(getTable().columns()::get).toList();
  }

  boolean readsAllColumns() {
    return chain.scan().columns().size() == getTable().columns().size();
  }

  /** Tests whether the path of {@code file} states the value of {@code column}. */
  boolean isPartitionValue(DataFile file, Column column) {
    String name = getTableColumn(column).name();
    return file.partitionValues().containsKey(name) && getHandle().partitionNames().contains(name);
  }

  TableColumn getTableColumn(Column column) {
    Scan scan = chain.scan();
    return scan.table().columns().get(scan.columnIndexes().get(scan.columns().indexOf(column)));
  }

  @Nullable Limit getLimit() {
    return chain.limit();
  }

  ScanPredicate getPredicate() {
    return getCompiledForm().predicate();
  }

  /** Returns the scan columns that {@link #projectBatch} takes. */
  List<Column> getProjectionInputs() {
    return getCompiledForm().projectionInputs();
  }

  Batch projectBatch(Batch input, EvaluationContext context) {
    List<Vector> vectors = new ArrayList<>(outputs.size());
    for (CompiledExpression projection : getCompiledForm().projections()) {
      vectors.add(projection.evaluate(input, context));
    }
    return new Batch(vectors, input.rowCount());
  }

  private CompiledForm getCompiledForm() {
    CompiledForm form = compiledForm;
    if (form == null) {
      List<Column> inputs =
          outputs.stream()
              .flatMap(output -> Expressions.collectColumns(output).stream())
              .distinct()
              .toList();
      form =
          new CompiledForm(
              new ScanPredicate(chain.conjuncts()),
              inputs,
              outputs.stream().map(output -> ExpressionCompiler.compile(output, inputs)).toList());
      compiledForm = form;
    }
    return form;
  }
}
