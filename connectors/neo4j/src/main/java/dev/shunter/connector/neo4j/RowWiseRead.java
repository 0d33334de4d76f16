package dev.shunter.connector.neo4j;

import static java.util.Objects.requireNonNull;

import dev.shunter.connector.neo4j.LoggedTable.ChangedRow;
import dev.shunter.connector.neo4j.SessionPosition.Run;
import dev.shunter.connector.neo4j.bolt.BoltConnection;
import dev.shunter.connector.neo4j.cypher.CypherStatement;
import dev.shunter.connector.neo4j.cypher.RowList;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.PushdownRejectedException;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.evaluator.ExpressionCompiler;
import dev.shunter.core.plan.Assignment;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSink;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/**
 * Reads a filter and projection of one table at a session's position. The unchanged rows come from
 * the statement. The plugin returns the others as they were, and Shunter evaluates the fragment on
 * those.
 */
final class RowWiseRead {
  private static final int MAXIMUM_RUN_COUNT = 4;

  private final StatementRunner runner;
  private final SessionPosition position;
  private final PlanNode plan;
  private final FragmentArguments arguments;
  private final BatchSink sink;
  private final LoggedScan scan;

  /** The ids of the rows whose version at the position has been evaluated. */
  private final Roaring64NavigableMap finishedIds = new Roaring64NavigableMap();

  RowWiseRead(
      StatementRunner runner,
      SessionPosition position,
      PlanNode plan,
      FragmentArguments arguments,
      BatchSink sink) {
    this.runner = runner;
    this.position = position;
    this.plan = plan;
    this.arguments = arguments;
    this.sink = sink;
    scan = LoggedScan.listScans(plan, arguments.context()).getFirst();
  }

  static boolean isRowWise(PlanNode node) {
    return switch (node) {
      case PlanNode.Scan _ -> true;
      case PlanNode.Filter filter -> isRowWise(filter.input());
      case PlanNode.Project project -> isRowWise(project.input());
      default -> false;
    };
  }

  /** Returns false, without delivering a row, if the fragment needs {@link #streamRows}. */
  boolean tryReadBuffered(CypherStatement statement) {
    ResultBuffer buffer =
        new ResultBuffer(
            _ -> {
              throw new RowList.OverflowException();
            });
    Run run;
    List<?> rows;
    try {
      run = runStatement(statement, statement.parameters(), buffer);
      rows = statement.unpackRows(requireNonNull(buffer.findRecords()));
    } catch (RowList.OverflowException _) {
      return false;
    } catch (PushdownRejectedException | SnapshotChangedException failure) {
      throwUnlessConflicting(failure);
      return false;
    }
    if (!run.getStart().equals(position.getPosition())) {
      return false;
    }
    if (!run.isExact()) {
      deliverOldRows();
    }
    RowWriter writer = new RowWriter(runner.getBackend(), statement.outputs(), sink);
    for (Object element : rows) {
      List<?> row = (List<?>) element;
      if (!finishedIds.contains((Long) row.getLast())) {
        writer.writeRow(row);
      }
    }
    writer.finish();
    return true;
  }

  /** {@code statement} has {@link RowIdentity#CHECKED}. A further run skips the delivered rows. */
  void streamRows(CypherStatement statement) {
    Map<String, @Nullable Object> parameters =
        scan.getTable().createParameters(position.getPosition());
    parameters.putAll(statement.parameters());
    RowWriter writer = new RowWriter(runner.getBackend(), statement.outputs(), sink);
    BoltConnection.RecordConsumer consumer =
        (record, _) -> {
          List<?> row = (List<?>) record.getFirst();
          if (row.getLast() instanceof Long id && tryFinish(id)) {
            writer.writeRow(row);
          }
        };
    for (int runCount = 1; ; runCount++) {
      try {
        runStatement(statement, parameters, consumer);
        break;
      } catch (PushdownRejectedException | SnapshotChangedException failure) {
        if (runCount == MAXIMUM_RUN_COUNT || writer.hasFailed()) {
          throw failure;
        }
        throwUnlessConflicting(failure);
      }
    }
    writer.finish();
    // Even without a commit, the statement omits the rows of a pending transaction.
    deliverOldRows();
  }

  /** Throws if the log has lost changes on which the rows of an aborted read depended. */
  void verifyDeliveredRows(StatementRunner verifier) {
    if (!finishedIds.isEmpty()) {
      SessionPosition.readOldRows(verifier, List.of(scan), position.getPosition(), (_, _) -> {});
    }
  }

  private Run runStatement(
      CypherStatement statement,
      Map<String, ?> parameters,
      BoltConnection.RecordConsumer consumer) {
    Run run = position.createRun();
    run.runStatement(statement.text(), parameters, !(plan instanceof PlanNode.Scan), consumer);
    return run;
  }

  /** A statement can fail on an element that is being deleted. */
  private void throwUnlessConflicting(SqlException failure) {
    if (!(position.findPosition() instanceof LogPosition start
        && SessionPosition.hasConflict(runner, List.of(scan), start))) {
      throw failure;
    }
  }

  private boolean tryFinish(long rowId) {
    boolean isNew = !finishedIds.contains(rowId);
    finishedIds.addLong(rowId);
    return isNew;
  }

  private void deliverOldRows() {
    RowWriter writer = new RowWriter(runner.getBackend(), scan.listOutputs(), this::evaluateBatch);
    SessionPosition.readOldRows(
        runner, List.of(scan), position.getPosition(), (_, row) -> writeOldRow(row, writer));
    writer.finish();
  }

  private void writeOldRow(ChangedRow row, RowWriter writer) {
    // A value that does not fit its column raises no error in a row that the filter excludes.
    if (tryFinish(row.id()) && row.values() instanceof List<?> values && scan.maySelect(row)) {
      writer.writeRow(scan.insertRowId(values, row.id()));
    }
  }

  private void evaluateBatch(Batch scannedRows) {
    Batch result = evaluateNode(plan, scannedRows);
    if (result.rowCount() > 0) {
      sink.accept(result);
    }
  }

  private Batch evaluateNode(PlanNode node, Batch scannedRows) {
    return switch (node) {
      case PlanNode.Filter(PlanNode input, Expression predicate) ->
          ExpressionCompiler.compile(predicate, input.columns())
              .filter(evaluateNode(input, scannedRows), arguments.context());
      case PlanNode.Project(PlanNode input, List<Assignment> assignments) -> {
        Batch rows = evaluateNode(input, scannedRows);
        yield new Batch(
            assignments.stream()
                .map(
                    assignment ->
                        ExpressionCompiler.compile(assignment.expression(), input.columns()))
                .map(expression -> expression.evaluate(rows, arguments.context()))
                .toList(),
            rows.rowCount());
      }
      default -> scannedRows;
    };
  }
}
