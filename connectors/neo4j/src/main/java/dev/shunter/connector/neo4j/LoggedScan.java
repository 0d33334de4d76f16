package dev.shunter.connector.neo4j;

import static java.util.Objects.requireNonNull;

import dev.shunter.connector.neo4j.LoggedTable.ChangedRow;
import dev.shunter.connector.neo4j.cypher.CypherStatement.Output;
import dev.shunter.connector.neo4j.schema.GraphTable;
import dev.shunter.connector.neo4j.schema.GraphTable.StoredColumn;
import dev.shunter.connector.neo4j.schema.GraphValues;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.CompiledExpression;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.expression.evaluator.ExpressionCompiler;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.VectorBuilder;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A scan in one execution of a fragment, and the test of which changed rows can affect it. */
final class LoggedScan {
  /** A conjunct of the scan's filter that reads only the column {@code columnIndex}. */
  private record ColumnTest(int columnIndex, CompiledExpression predicate) {}

  private final PlanNode.Scan scan;
  private final Expression filter;
  private final EvaluationContext context;
  private final List<StoredColumn> columns;
  private final LoggedTable table;
  private @Nullable List<ColumnTest> tests;

  private LoggedScan(PlanNode.Scan scan, Expression filter, EvaluationContext context) {
    this.scan = scan;
    this.filter = filter;
    this.context = context;
    GraphTable graphTable = (GraphTable) requireNonNull(scan.table().handle());
    columns = scan.columnIndexes().stream().map(graphTable.columns()::get).toList();
    table = new LoggedTable(graphTable.declaration(), columns);
  }

  static List<LoggedScan> listScans(PlanNode node, EvaluationContext context) {
    return switch (node) {
      case PlanNode.Filter(PlanNode.Scan scan, Expression predicate) ->
          List.of(new LoggedScan(scan, predicate, context));
      case PlanNode.Scan scan -> List.of(new LoggedScan(scan, Expression.Literal.TRUE, context));
      default ->
          Plans.getChildren(node).stream()
              .flatMap(child -> listScans(child, context).stream())
              .toList();
    };
  }

  LoggedTable getTable() {
    return table;
  }

  List<Output> listOutputs() {
    return IntStream.range(0, columns.size())
        .mapToObj(
            index -> new Output(scan.columns().get(index).type(), columns.get(index), 0, null))
        .toList();
  }

  /** Returns an element per column of the scan: {@code values}, with {@code rowId} inserted. */
  List<?> insertRowId(List<?> values, Object rowId) {
    Iterator<?> iterator = values.iterator();
    return columns.stream().map(column -> column.isRowId() ? rowId : iterator.next()).toList();
  }

  /**
   * Tests whether any mixture of the row's versions can pass the filter. A read beside a commit can
   * see such a mixture, and also NULL for the properties of an element that is being deleted.
   */
  boolean maySelect(ChangedRow row) {
    List<?> valueLists = insertRowId(requireNonNull(row.valueLists()), List.of(row.id()));
    return getTests().stream()
        .allMatch(test -> mayPass(test, (List<?>) valueLists.get(test.columnIndex)));
  }

  private boolean mayPass(ColumnTest test, List<?> storedValues) {
    Type type = scan.columns().get(test.columnIndex).type();
    VectorBuilder values = new VectorBuilder(type, storedValues.size() + 1);
    values.appendValue(null);
    for (Object storedValue : storedValues) {
      Object value = GraphValues.convertValue(storedValue, type);
      if (value == null) {
        return true;
      }
      values.appendValue(value);
    }
    try {
      Batch batch = new Batch(List.of(values.build()), storedValues.size() + 1);
      return test.predicate.filter(batch, context).rowCount() > 0;
    } catch (SqlException _) {
      return true;
    }
  }

  private synchronized List<ColumnTest> getTests() {
    if (tests == null) {
      tests = new ArrayList<>();
      for (Expression conjunct : Expressions.splitConjuncts(filter)) {
        List<Column> inputs = List.copyOf(Expressions.collectColumns(conjunct));
        if (inputs.size() == 1) {
          tests.add(
              new ColumnTest(
                  scan.columns().indexOf(inputs.getFirst()),
                  ExpressionCompiler.compile(conjunct, inputs)));
        }
      }
    }
    return tests;
  }
}
