package dev.shunter.bench.answer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.bench.load.Answer;
import dev.shunter.bench.load.QueryRecord;
import dev.shunter.bench.workload.Query;
import dev.shunter.sandbox.ReferenceDatabase;
import dev.shunter.sandbox.data.Dataset;
import dev.shunter.sandbox.data.FreightGenerator;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.data.TableDefinition;
import dev.shunter.sandbox.engine.Change;
import dev.shunter.sandbox.engine.RowFilter;
import dev.shunter.sandbox.engine.TableRows;
import dev.shunter.sandbox.write.Commit;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each engine's row versions, against the answers of PostgreSQL after the real statements. */
final class ReferenceEngineTest {
  private static final Query QUERY =
      Query.createAdHoc(
          "carriers",
          "SELECT country, count(*), sum(carrier_id) / 7, round(avg(carrier_id), 1) FROM sales.carriers GROUP BY 1 ORDER BY 1");

  private static final List<Answer> ANSWERS_BY_STATE = new ArrayList<>();

  private static Dataset dataset;
  private static ReferenceDatabase database;
  private static WriteHistory history;

  /** Commit N takes from 10 N to 10 N + 1 ns. */
  @BeforeAll
  static void recordHistory(@TempDir Path directory) throws SQLException {
    dataset = FreightGenerator.generate(directory, 0.001, 1).selectBackend("sales");
    database = ReferenceDatabase.start(directory, dataset);
    TableDefinition table = dataset.schema().getTable("sales.carriers");
    List<Change> changes =
        List.of(
            new Change.Update(selectCarrier(table, 1), Map.of("country", "AA")),
            new Change.Delete(selectCarrier(table, 2)),
            new Change.Insert(
                new TableRows(table, List.<Object[]>of(new Object[] {2, "n", "m", "BB", true}))),
            new Change.Update(selectCarrier(table, 2), Map.of("country", "CC")),
            new Change.Delete(selectCarrier(table, 1)));
    List<Commit> commits = new ArrayList<>();
    try (Connection connection = database.openConnection()) {
      connection.setAutoCommit(false);
      ANSWERS_BY_STATE.add(Answer.executeQuery(connection, QUERY));
      for (Change change : changes) {
        Sql.executeStatement(connection, change.formatSql());
        ANSWERS_BY_STATE.add(Answer.executeQuery(connection, QUERY));
        long nanos = 10L * (commits.size() + 1);
        commits.add(new Commit("changes", "sales", List.of(change), nanos, nanos, nanos + 1, null));
      }
      connection.rollback();
    }
    history = new WriteHistory(commits);
  }

  @AfterAll
  static void stopDatabase() {
    database.close();
  }

  @Test
  void duckDbAcceptsExactlyTheStatesThatAQueryOverlaps() throws SQLException {
    try (var files = new VersionedFiles(dataset, history)) {
      assertAcceptedStates(files::openConnection, ReferenceEngine.DUCKDB);
    }
  }

  @Test
  void postgresAcceptsThemAgainAfterItsTablesWereRestored() throws SQLException {
    for (int runIndex = 0; runIndex < 2; runIndex++) {
      VersionedTables.loadHistory(database, history);
      assertAcceptedStates(database::openConnection, ReferenceEngine.POSTGRESQL);
      VersionedTables.removeHistory(database, dataset.getTables());
    }
    try (Connection connection = database.openConnection()) {
      assertThat(Answer.executeQuery(connection, QUERY)).isEqualTo(ANSWERS_BY_STATE.getFirst());
      assertThatThrownBy(
              () ->
                  Sql.executeStatement(
                      connection, "INSERT INTO sales.carriers TABLE sales.carriers LIMIT 1"))
          .hasMessageContaining("duplicate key");
    }
  }

  /** The first pass tries four states, and the query overlaps six. */
  @Test
  void postgresExcludesTheStatesOfIrrelevantCommitsAtOnce() {
    Query lookup =
        Query.createAdHoc("lookup", "SELECT name FROM sales.carriers WHERE carrier_id = 3");
    var record = new QueryRecord(lookup, 0, 0, 100, 0, -1, ANSWERS_BY_STATE.getFirst(), null);
    VersionedTables.loadHistory(database, history);
    AnswerCheck check =
        AnswerCheck.checkAnswers(List.of(record), database::openConnection, history, Duration.ZERO);
    VersionedTables.removeHistory(database, dataset.getTables());
    assertThat(check.failures()).hasSize(1);
    assertThat(check.undecided()).isEmpty();
  }

  private static void assertAcceptedStates(Callable<Connection> reference, ReferenceEngine engine) {
    for (int first = 0; first < ANSWERS_BY_STATE.size(); first++) {
      for (int last = first; last < ANSWERS_BY_STATE.size(); last++) {
        List<QueryRecord> records = new ArrayList<>();
        for (Answer answer : ANSWERS_BY_STATE) {
          Query query = Query.createAdHoc("state " + records.size(), QUERY.text());
          long startNanos = 10L * first + 2;
          records.add(
              new QueryRecord(query, startNanos, startNanos, 10L * last + 3, 0, -1, answer, null));
        }
        AnswerCheck check =
            AnswerCheck.checkAnswers(records, reference, engine, history, Duration.ofHours(1));
        assertThat(check.undecided()).isEmpty();
        assertThat(
                IntStream.range(0, records.size())
                    .filter(
                        state ->
                            check.failures().stream()
                                .noneMatch(failure -> failure.startsWith("state " + state))))
            .isEqualTo(IntStream.rangeClosed(first, last).boxed().toList());
      }
    }
  }

  private static RowFilter selectCarrier(TableDefinition table, int id) {
    return new RowFilter(table, List.of(new RowFilter.Range("carrier_id", id, id)));
  }
}
