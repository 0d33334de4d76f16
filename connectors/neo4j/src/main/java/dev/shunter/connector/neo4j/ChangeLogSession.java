package dev.shunter.connector.neo4j;

import dev.shunter.connector.neo4j.SessionPosition.Run;
import dev.shunter.connector.neo4j.cypher.CypherGenerator;
import dev.shunter.connector.neo4j.cypher.CypherStatement;
import dev.shunter.connector.neo4j.cypher.RowIdentity;
import dev.shunter.connector.neo4j.schema.GraphIndex;
import dev.shunter.connector.neo4j.schema.UniqueKey;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.PushdownRejectedException;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.SharedCheck;
import dev.shunter.core.connector.TableState;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.vector.BatchSink;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A session on a server with Shunter's plugin, whose statements return the rows of one position in
 * the change log; see journal/neo4j-plugin.md.
 */
final class ChangeLogSession extends Neo4jSession {
  /** Bounds the requests that moving the position takes, and the arguments that are retained. */
  private static final int MAXIMUM_RETAINED_SCAN_COUNT = 16;

  /** The runs of a short join or aggregate, before Shunter evaluates it instead. */
  private static final int MAXIMUM_RUN_COUNT = 3;

  private final SessionPosition position = new SessionPosition(runner);
  private final Set<UniqueKey> uniqueKeys = ConcurrentHashMap.newKeySet();
  private final Set<GraphIndex> searchedIndexes = ConcurrentHashMap.newKeySet();

  /** The checks of the fragments that were aborted after they had delivered unverified rows. */
  private final Set<Consumer<StatementRunner>> pendingChecks = ConcurrentHashMap.newKeySet();

  private final List<LoggedScan> completedScans = new ArrayList<>();

  /** The fragments that are running, aborted, or missing from {@link #completedScans}. */
  private int unretainedFragmentCount;

  ChangeLogSession(Neo4jBackend backend, SessionOptions options, List<Table> copiedTables) {
    super(backend, options, copiedTables);
  }

  @Override
  public @Nullable String findSnapshotId() {
    return position.findPosition() instanceof LogPosition known ? known.formatSnapshotId() : null;
  }

  @Override
  public Map<Table, TableState> readStates() {
    verifySnapshot();
    LogPosition state = position.getPosition();
    return backend
        .getSchemaCheck()
        .mapValidTables(runner, copiedTables, state.identifySchema(), _ -> state);
  }

  @Override
  void readFragment(
      Neo4jFragment fragment, FragmentArguments arguments, boolean prefersRowList, BatchSink sink) {
    synchronized (this) {
      unretainedFragmentCount++;
    }
    PlanNode plan = fragment.plan();
    List<LoggedScan> scans = LoggedScan.listScans(plan, arguments.context());
    if (RowWiseRead.isRowWise(plan)) {
      RowWiseRead read = new RowWiseRead(runner, position, plan, arguments, sink);
      Consumer<StatementRunner> check = read::verifyDeliveredRows;
      pendingChecks.add(check);
      if (backend.getFragmentHistory().isLarge(fragment)
          || !read.tryReadBuffered(
              generateStatement(plan, arguments, prefersRowList, RowIdentity.UNCHECKED))) {
        read.streamRows(generateStatement(plan, arguments, false, RowIdentity.CHECKED));
      }
      pendingChecks.remove(check);
    } else {
      readOperators(
          generateStatement(plan, arguments, prefersRowList, RowIdentity.NONE), scans, sink);
    }
    retainScans(scans);
  }

  @Override
  void verifyReads(StatementRunner verifier, SessionOptions verifierOptions) {
    pendingChecks.forEach(check -> check.accept(verifier));
    if (position.findPosition() instanceof LogPosition state) {
      SchemaCheck check = backend.getSchemaCheck();
      long nowNanos = System.nanoTime();
      check.checkUniqueKeys(
          verifier, uniqueKeys, new SharedCheck.Reading(state.identifySchema(), nowNanos));
      check.checkIndexes(verifier, searchedIndexes, new SharedCheck.Reading(state, nowNanos));
    }
  }

  private CypherStatement generateStatement(
      PlanNode plan, FragmentArguments arguments, boolean prefersRowList, RowIdentity identity) {
    CypherStatement statement =
        CypherGenerator.generateStatement(plan, arguments, prefersRowList, identity);
    uniqueKeys.addAll(statement.uniqueKeys());
    searchedIndexes.addAll(statement.searchedIndexes());
    return statement;
  }

  /** Reads a join, aggregate or sort, which is exact unless a row that it selects has changed. */
  private void readOperators(CypherStatement statement, List<LoggedScan> scans, BatchSink sink) {
    RowWriter writer = new RowWriter(backend, statement.outputs(), sink);
    for (int runCount = 1; ; runCount++) {
      Run run = position.createRun();
      ResultBuffer buffer =
          new ResultBuffer(record -> writer.writeRow((List<?>) record.getFirst()));
      boolean isExact = runOperators(run, statement, scans, buffer);
      List<List<?>> records = buffer.findRecords();
      if (isExact) {
        if (records != null) {
          statement.unpackRows(records).forEach(row -> writer.writeRow((List<?>) row));
        }
        writer.finish();
        return;
      }
      if (records == null
          || runCount == MAXIMUM_RUN_COUNT
          || !RepeatBudget.isShort(run.getExecutionNanos())
          || !tryAdvancePosition()) {
        throw createRejection();
      }
    }
  }

  /** Returns whether the records are those of the session's position. */
  private boolean runOperators(
      Run run, CypherStatement statement, List<LoggedScan> scans, ResultBuffer buffer) {
    Consumer<StatementRunner> check =
        verifier -> {
          if (buffer.findRecords() == null
              && SessionPosition.hasConflict(verifier, scans, run.getStart())) {
            throw createRejection();
          }
        };
    pendingChecks.add(check);
    run.runStatement(statement.text(), statement.parameters(), true, buffer);
    boolean isExact = run.isExact() || !SessionPosition.hasConflict(runner, scans, run.getStart());
    pendingChecks.remove(check);
    return isExact;
  }

  private PushdownRejectedException createRejection() {
    return new PushdownRejectedException(
        backend.getName(), "rows that it joins, aggregates or sorts have changed during the query");
  }

  private synchronized void retainScans(List<LoggedScan> scans) {
    if (completedScans.size() + scans.size() <= MAXIMUM_RETAINED_SCAN_COUNT) {
      completedScans.addAll(scans);
      unretainedFragmentCount--;
    }
  }

  /** Moves to the current position, if the rows of all other fragments are the same there. */
  private synchronized boolean tryAdvancePosition() {
    if (unretainedFragmentCount > 1) {
      return false;
    }
    LogPosition current = backend.getPlugin().readPosition(runner);
    if (SessionPosition.hasConflict(runner, completedScans, position.getPosition())) {
      return false;
    }
    position.advanceTo(current);
    return true;
  }
}
