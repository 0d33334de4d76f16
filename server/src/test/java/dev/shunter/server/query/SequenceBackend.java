package dev.shunter.server.query;

import com.google.common.collect.Iterators;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.ConnectorFactory;
import dev.shunter.core.connector.Discovery;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.CompiledExpression;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expression.Parameter;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.expression.evaluator.ExpressionCompiler;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Limit;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.PlanNode.Sort;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.core.vector.Vector;
import dev.shunter.core.vector.VectorBuilder;
import dev.shunter.server.MemoryBackend;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A backend of the type {@code sequence}, whose tables have any number of computed rows: {@code id}
 * from 1, {@code kind}, which is "open" in every thousandth row and otherwise "closed", {@code
 * bucket}, the id modulo 100, and {@code account}, which numbers groups of 4,000 rows. It filters,
 * limits and sorts by the id, and finds rows by id and by account.
 */
public final class SequenceBackend
    implements ConnectorFactory<MemoryBackend.Keys>, Connector, BackendSession {
  private static final List<TableColumn> COLUMNS =
      List.of(
          new TableColumn("id", Type.BIGINT, false),
          new TableColumn("kind", Type.TEXT, false),
          new TableColumn("bucket", Type.BIGINT, false),
          new TableColumn("account", Type.BIGINT, false));
  private static final int ROWS_PER_ACCOUNT = 4000;

  private record Fragment(PlanNode root) implements PreparedFragment {
    @Override
    public String getNativeText() {
      return "fragment";
    }
  }

  /** The row count of each table. */
  public final Map<String, Long> rowCounts = new ConcurrentHashMap<>();

  /** The rows that were read from each table. */
  public final Map<String, Long> readCounts = new ConcurrentHashMap<>();

  public volatile boolean canSort = true;

  /** The wait before each page of 128 rows. */
  volatile Duration pageDelay = Duration.ZERO;

  public static Table createTable(String name) {
    return new Table("store", "store", name, COLUMNS, List.of(0), List.of(List.of(3)), null);
  }

  @Override
  public String getType() {
    return "sequence";
  }

  @Override
  public Class<MemoryBackend.Keys> getConfigurationClass() {
    return MemoryBackend.Keys.class;
  }

  @Override
  public Connector createConnector(String backendName, MemoryBackend.Keys configuration) {
    return this;
  }

  @Override
  public Discovery discoverRelations(RelationFilter filter) {
    return new Discovery(rowCounts.keySet().stream().map(SequenceBackend::createTable).toList());
  }

  @Override
  public PreparedFragment prepareFragment(PlanNode fragment) {
    return isSupported(fragment) ? new Fragment(fragment) : null;
  }

  @Override
  public BackendSession openSession(SessionOptions options) {
    return this;
  }

  @Override
  public void executeFragment(
      PreparedFragment fragment, FragmentArguments arguments, BatchSink sink) {
    readRows(
        ((Fragment) fragment).root(),
        false,
        arguments.context(),
        batch -> {
          sink.accept(batch);
          return true;
        });
  }

  @Override
  public void checkHealth() {}

  @Override
  public void cancel() {}

  @Override
  public void close() {}

  private boolean isSupported(PlanNode node) {
    return switch (node) {
      case Scan _ -> true;
      case Filter filter -> filter.input() instanceof Scan;
      case Limit _, Project _ -> isSupported(Plans.getChildren(node).getFirst());
      case Sort(var input, var keys) ->
          canSort && keys.getFirst().column().name().equals("id") && isSupported(input);
      default -> false;
    };
  }

  /** Passes batches to {@code consumer} until it returns false. */
  private void readRows(
      PlanNode node, boolean isDescending, EvaluationContext context, Predicate<Batch> consumer) {
    switch (node) {
      case Scan scan -> readTable(scan, Literal.TRUE, isDescending, context, consumer);
      case Filter(Scan scan, var predicate) ->
          readTable(scan, predicate, isDescending, context, consumer);
      case Sort(var input, var keys) ->
          readRows(input, keys.getFirst().isDescending(), context, consumer);
      case Project(var input, var assignments) ->
          readRows(
              input,
              isDescending,
              context,
              batch ->
                  consumer.test(
                      new Batch(
                          assignments.stream()
                              .map(
                                  each ->
                                      ExpressionCompiler.compile(each.expression(), input.columns())
                                          .evaluate(batch, context))
                              .toList(),
                          batch.rowCount())));
      case Limit limit -> {
        AtomicLong remaining =
            new AtomicLong((Long) ExpressionCompiler.evaluateConstant(limit.count(), context));
        readRows(
            limit.input(),
            isDescending,
            context,
            batch -> {
              int count = (int) Math.min(remaining.get(), batch.rowCount());
              return consumer.test(batch.gather(IntStream.range(0, count).toArray(), count))
                  && remaining.addAndGet(-count) > 0;
            });
      }
      default -> throw new IllegalArgumentException("unsupported node " + node);
    }
  }

  private void readTable(
      Scan scan,
      Expression predicate,
      boolean isDescending,
      EvaluationContext context,
      Predicate<Batch> consumer) {
    CompiledExpression filter = ExpressionCompiler.compile(predicate, scan.columns());
    var pages =
        Iterators.partition(searchIds(scan, predicate, isDescending, context).iterator(), 128);
    for (boolean isNeeded = true; isNeeded && pages.hasNext(); ) {
      LockSupport.parkNanos(pageDelay.toNanos());
      List<Long> ids = pages.next();
      readCounts.merge(scan.table().name(), (long) ids.size(), Long::sum);
      List<Vector> vectors =
          scan.columnIndexes().stream().map(index -> computeColumn(index, ids)).toList();
      Batch matches = filter.filter(new Batch(vectors, ids.size()), context);
      isNeeded = matches.rowCount() == 0 || consumer.test(matches);
    }
  }

  private LongStream searchIds(
      Scan scan, Expression predicate, boolean isDescending, EvaluationContext context) {
    long rowCount = rowCounts.get(scan.table().name());
    long low = 1;
    long high = rowCount;
    for (Expression conjunct : Expressions.splitConjuncts(predicate)) {
      List<Expression> operands = Expressions.getChildren(conjunct);
      if (operands.size() == 2
          && operands.getFirst() instanceof ColumnReference(Column column)
          && Set.of("id", "account").contains(column.name())
          && operands.getLast() instanceof Parameter parameter) {
        Object value = context.parameters().get(parameter.index());
        long width = column.name().equals("id") ? 1 : ROWS_PER_ACCOUNT;
        if (value instanceof List<?> keys) {
          return keys.stream()
              .mapToLong(Long.class::cast)
              .flatMap(key -> LongStream.rangeClosed((key - 1) * width + 1, key * width))
              .filter(id -> id >= 1 && id <= rowCount);
        }
        switch (((Comparison) conjunct).operator()) {
          case GREATER_OR_EQUAL -> low = Math.max(low, ((Long) value - 1) * width + 1);
          case LESS_OR_EQUAL -> high = Math.min(high, (Long) value * width);
          default -> {}
        }
      }
    }
    long sum = low + high;
    return LongStream.rangeClosed(low, high).map(id -> isDescending ? sum - id : id);
  }

  private static Vector computeColumn(int columnIndex, List<Long> ids) {
    VectorBuilder builder = new VectorBuilder(COLUMNS.get(columnIndex).type(), ids.size());
    ids.forEach(
        id ->
            builder.appendValue(
                List.of(
                        id,
                        id % 1000 == 0 ? "open" : "closed",
                        id % 100,
                        Math.ceilDiv(id, ROWS_PER_ACCOUNT))
                    .get(columnIndex)));
    return builder.build();
  }
}
