package dev.shunter.server.query;

import static dev.shunter.server.TestNode.catchState;
import static dev.shunter.server.TestNode.runSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.ConnectorFactory;
import dev.shunter.core.connector.Discovery;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.InferredSchema;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.inference.InferredColumns;
import dev.shunter.core.inference.SchemaKey;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.server.MemoryBackend;
import dev.shunter.server.TestNode;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** USER842. Each search for a fraction is accompanied by another query's new field. */
class DivisionBesideNewFieldsTest {
  private static final String DIVISION = "SELECT count(n / 2) FROM store.feed";
  private static final SchemaKey KEY = new SchemaKey("feed", "");

  private record FeedHandle(InferredColumns inferredColumns) implements InferredSchema.Handle {
    @Override
    public FeedHandle withInferredColumns(InferredColumns newColumns) {
      return new FeedHandle(newColumns);
    }
  }

  /** Serves the empty table {@code store.feed}, whose inferred columns are all bigint. */
  private static final class FeedBackend
      implements ConnectorFactory<MemoryBackend.Keys>,
          Connector,
          BackendSession,
          InferredSchema.ColumnSearch {
    private final InferredSchema schema = new InferredSchema(this);
    private final AtomicInteger searchCount = new AtomicInteger();
    private final List<String> calls = new CopyOnWriteArrayList<>();
    private final List<Long> sessionDeadlines = new CopyOnWriteArrayList<>();
    private final AtomicInteger scanCount = new AtomicInteger();

    private volatile boolean findsNewFields = true;

    /** The rows of this many first scans are overwritten before the search that follows. */
    private volatile int overwrittenScanCount;

    private final AtomicReference<@Nullable Callable<?>> nextScanAction = new AtomicReference<>();

    @Override
    public String getType() {
      return "feed";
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
    public InferredSchema findInferredSchema() {
      return schema;
    }

    @Override
    public Discovery discoverRelations(RelationFilter filter) {
      schema.getCatalog().proposeType(KEY, "n", "bigint");
      schema.getCatalog().commitProposals(List.of(KEY), path -> path);
      InferredColumns inferred = schema.getCatalog().getColumns(KEY);
      List<TableColumn> columns =
          inferred.columns().stream()
              .map(column -> new TableColumn(column.name(), Type.BIGINT, true))
              .toList();
      return new Discovery(
          List.of(
              new Table(
                  "store",
                  "store",
                  "feed",
                  columns,
                  List.of(),
                  List.of(),
                  new FeedHandle(inferred))));
    }

    @Override
    public boolean searchFractions(Table table, Set<Integer> columnIndexes, Duration timeout) {
      calls.add("search");
      if (findsNewFields) {
        schema.getCatalog().proposeType(KEY, "key" + searchCount.incrementAndGet(), "bigint");
      }
      return true;
    }

    @Override
    public void searchColumn(Table table, String columnName, long deadlineNanos) {}

    @Override
    public void sampleNewRows(Table table) {}

    @Override
    public @Nullable PreparedFragment prepareFragment(PlanNode fragment) {
      return fragment instanceof PlanNode.Scan ? () -> "scan" : null;
    }

    @Override
    public BackendSession openSession(SessionOptions options) {
      sessionDeadlines.add(options.deadlineNanos());
      return this;
    }

    @Override
    public void executeFragment(
        PreparedFragment fragment, FragmentArguments arguments, BatchSink sink) {
      scanCount.incrementAndGet();
      calls.add("scan");
      if (nextScanAction.getAndSet(null) instanceof Callable<?> action) {
        assertThatCode(action::call).doesNotThrowAnyException();
      }
    }

    @Override
    public String findSnapshotId() {
      return Integer.toString(scanCount.get());
    }

    @Override
    public void verifyRowsRetained(Table table, String snapshotId) {
      calls.add("verify %s %s".formatted(table.name(), snapshotId));
      if (Integer.parseInt(snapshotId) <= overwrittenScanCount) {
        throw new SnapshotChangedException("store");
      }
    }

    @Override
    public void checkHealth() {}

    @Override
    public void cancel() {}

    @Override
    public void close() {}
  }

  @Test
  void runsADivisionOfANamedColumnOnce(@TempDir Path directory) throws Exception {
    FeedBackend backend = new FeedBackend();
    try (TestNode node = startNode(directory, backend);
        Connection connection = node.connect("admin")) {
      assertThat(runSql(connection, DIVISION)).containsExactly("0");
      assertThat(backend.searchCount).as("the searches before and after the run").hasValue(2);
    }
  }

  /** LIM12. A search after the run counts only if it has seen the rows of that run's state. */
  @Test
  void repeatsADivisionIfRowsAreOverwrittenBeforeTheSearch(@TempDir Path directory)
      throws Exception {
    FeedBackend backend = new FeedBackend();
    backend.overwrittenScanCount = 1;
    try (TestNode node = startNode(directory, backend);
        Connection connection = node.connect("admin")) {
      assertThat(runSql(connection, DIVISION)).containsExactly("0");
      assertThat(backend.calls)
          .containsExactly(
              "search", "scan", "search", "verify feed 1", "scan", "search", "verify feed 2");
    }
  }

  /** LIM12. */
  @Test
  void refusesOnlyADivisionIfRowsAreOverwrittenAfterEachRun(@TempDir Path directory)
      throws Exception {
    FeedBackend backend = new FeedBackend();
    // A changed catalog would earn the statement another run.
    backend.findsNewFields = false;
    backend.overwrittenScanCount = Integer.MAX_VALUE;
    try (TestNode node = startNode(directory, backend);
        Connection connection = node.connect("admin")) {
      assertThat(catchState(connection, DIVISION)).isEqualTo("40001");
      assertThat(backend.scanCount).hasValue(4);
      assertThat(backend.sessionDeadlines).containsOnly(backend.sessionDeadlines.getFirst());
      assertThat(runSql(connection, "SELECT count(div(n, 2)) FROM store.feed"))
          .containsExactly("0");
    }
  }

  /** QRY920. */
  @Test
  void repeatsADivisionIfAViewIsReplacedDuringTheRun(@TempDir Path directory) throws Exception {
    FeedBackend backend = new FeedBackend();
    try (TestNode node = startNode(directory, backend);
        Connection reader = node.connect("admin");
        Connection owner = node.connect("admin")) {
      runSql(owner, "CREATE VIEW team.rate AS SELECT 100 AS factor");
      backend.nextScanAction.set(
          () -> runSql(owner, "CREATE OR REPLACE VIEW team.rate AS SELECT 1 AS factor"));
      assertThat(
              runSql(
                  reader, "SELECT factor + (SELECT count(n / 2) FROM store.feed) FROM team.rate"))
          .containsExactly("1");
    }
  }

  /** Without exploration, only the tests' queries scan the table. */
  private static TestNode startNode(Path directory, FeedBackend backend) throws Exception {
    String configuration =
        TestNode.BASE_CONFIGURATION + "  store: {type: feed}\nexploration: {query_share: 0}\n";
    return new TestNode(directory, configuration, new MemoryBackend(), backend);
  }
}
