package dev.shunter.catalog.backend;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.core.type.Type;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads one row through a connector, since a user who can list tables may still be unable to. */
public final class TestQuery {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** Several tables are tried, so that one defective table does not fail its backend. */
  static final int MAXIMUM_TABLE_COUNT = 3;

  private TestQuery() {}

  /** Returns why the query failed on each table that was tried, or null if it did not. */
  public static @Nullable String findFailure(Connector connector, List<Table> tables) {
    // A relation with a key is no view, so its first row is cheap.
    List<Table> candidates =
        tables.stream()
            .sorted(
                Comparator.comparing(
                    table -> table.primaryKey().isEmpty() && table.accessPaths().isEmpty()))
            .limit(MAXIMUM_TABLE_COUNT)
            .toList();
    String failure = null;
    for (Table table : candidates) {
      try {
        readFirstRow(connector, table);
        return null;
      } catch (RuntimeException exception) {
        failure = "a query of " + table + " failed: " + ManagedBackend.describeFailure(exception);
      }
    }
    return failure;
  }

  private static void readFirstRow(Connector connector, Table table) {
    List<Column> columns = new ArrayList<>();
    for (TableColumn column : table.columns()) {
      columns.add(new Column(columns.size(), column.name(), column.type()));
    }
    PlanNode scan =
        new PlanNode.Scan(table, columns, IntStream.range(0, columns.size()).boxed().toList());
    PreparedFragment limited =
        connector.prepareFragment(
            new PlanNode.Limit(
                scan,
                new Expression.Literal(1L, Type.BIGINT),
                new Expression.Literal(0L, Type.BIGINT),
                List.of()));
    try (BackendSession session =
        connector.openSession(new SessionOptions(true, 1, System.nanoTime() + TIMEOUT.toNanos()))) {
      session.executeFragment(
          limited != null ? limited : Objects.requireNonNull(connector.prepareFragment(scan)),
          new FragmentArguments(
              new EvaluationContext(List.of(), ZoneOffset.UTC, 0, null), List.of(), 1),
          _ -> {
            if (limited == null) {
              throw new CancellationException();
            }
          });
      session.verifySnapshot();
    } catch (CancellationException | SnapshotChangedException _) {
      // The backend ran the statement.
    }
  }
}
