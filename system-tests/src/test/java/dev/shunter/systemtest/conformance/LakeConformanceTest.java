package dev.shunter.systemtest.conformance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.sandbox.Engines;
import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.data.DuckDb;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.engine.SeaweedFsServer;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import javax.net.ServerSocketFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The lake on SeaweedFS, a real S3 server. */
final class LakeConformanceTest extends ConnectorConformance {
  LakeConformanceTest() {
    super(Engines.REAL, BackendKind.LAKE);
  }

  @Override
  protected Set<String> getPushedSections() {
    return Set.of(
        "scan",
        "comparison",
        "float-comparison",
        "mixed-comparison",
        "list",
        "list-value",
        "like",
        "integer-arithmetic",
        "decimal-arithmetic",
        "float-arithmetic",
        "cast",
        "conditional",
        "text",
        "letter-case",
        "calendar",
        "error");
  }

  @Override
  protected String getSlowQuery() {
    return null;
  }

  /** FILE70 and LIM44. The proxy invalidates the signature of each request for one file. */
  @Test
  void servesNoCopyOfAFileThatIsDenied(@TempDir Path directory) throws Exception {
    Path file = directory.resolve("rows.parquet");
    try (Connection connection = DuckDb.openInMemory()) {
      for (int id = 0; id < 40; id++) {
        Sql.executeStatement(
            connection,
            "COPY (SELECT %d AS id, 7 AS pay) TO %s".formatted(id, Sql.quoteLiteral(file)));
        ((SeaweedFsServer) getServer()).putObject("payroll/%d.parquet".formatted(id), file);
      }
    }
    Map<String, Object> configuration = new HashMap<>(getConfiguration());
    int port = URI.create((String) configuration.get("endpoint")).getPort();
    try (CuttingProxy proxy = new CuttingProxy(ServerSocketFactory.getDefault(), port)) {
      configuration.put("endpoint", "http://127.0.0.1:" + proxy.getPort());
      try (ConnectorHarness own = new ConnectorHarness("lake", configuration).discoverTables()) {
        own.readRowsFromCopies("SELECT sum(id), sum(pay) FROM payroll");
        assertThat(countFileRequests(proxy, own, "SELECT pay FROM payroll LIMIT 1"))
            .as("FILE571")
            .isLessThan(5);
        assertThat(countFileRequests(proxy, own, "SELECT count(*) FROM payroll"))
            .as("FILE570: one request per file, and those of the barrier")
            .isLessThan(40 + 5);
        assertThatALookupPassesAStalledCheck(proxy, own);
        for (int id = 1; id <= 3; id++) {
          proxy.setRewriter(UnaryOperator.identity());
          assertThat(own.readRowsFromCopies("SELECT sum(id), sum(pay) FROM payroll"))
              .containsExactly("780|280");
          denyObject(proxy, id);
          assertThat(own.readRows("SELECT pay FROM payroll WHERE id = 39")).containsExactly("7");
          String query = "SELECT pay FROM payroll WHERE id = " + id + (id == 2 ? " LIMIT 1" : "");
          assertThatThrownBy(() -> own.readRows(query)).hasMessageContaining("403");
        }
        proxy.setRewriter(UnaryOperator.identity());
        String count = "SELECT count(*) FROM payroll";
        assertThat(own.readRowsFromCopies(count)).containsExactly("40");
        denyObject(proxy, 4);
        assertThatThrownBy(() -> own.readRows(count)).as("FILE570").hasMessageContaining("403");
      }
    }
  }

  /** Runs {@code query}, which returns one row, once its rows have been copied. */
  private static int countFileRequests(CuttingProxy proxy, ConnectorHarness harness, String query)
      throws Exception {
    harness.readRowsFromCopies(query);
    AtomicInteger requestCount = new AtomicInteger();
    proxy.setInterceptor(
        chunk -> {
          requestCount.addAndGet(chunk.contains(".parquet HTTP") ? 1 : 0);
          return true;
        });
    assertThat(harness.readRows(query)).hasSize(1);
    return requestCount.get();
  }

  private static void denyObject(CuttingProxy proxy, int id) {
    String path = "/payroll/%d.parquet".formatted(id);
    proxy.setRewriter(
        chunk -> chunk.contains(path) ? chunk.replace("Signature=", "Signature=0") : chunk);
  }

  /** An object store runs no statements. */
  @Override
  protected long countRunningStatements() {
    return 0;
  }

  /**
   * COPY580. A barrier reads its own file only after its listing, so the first request for a file
   * belongs to the aggregate's check of rights.
   */
  private static void assertThatALookupPassesAStalledCheck(
      CuttingProxy proxy, ConnectorHarness own) {
    CompletableFuture<Boolean> stall = new CompletableFuture<>();
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    String aggregate = "SELECT sum(id), sum(pay) FROM payroll";
    own.readRowsFromCopies(aggregate);
    proxy.setInterceptor(
        chunk -> {
          if (chunk.contains(".parquet HTTP") && stall.complete(true)) {
            release.join();
          } else if (chunk.contains("list-type=2")) {
            stall.join();
          }
          return true;
        });
    long repeatCount = own.getCopies().getStatistics().repeatCount();
    var sums =
        CompletableFuture.supplyAsync(() -> own.readRows(aggregate), Thread::startVirtualThread);
    try {
      stall.join();
      assertThat(own.readRowsFromCopies("SELECT pay FROM payroll WHERE id = 39"))
          .containsExactly("7");
      assertThat(own.getCopies().getStatistics().repeatCount()).isEqualTo(repeatCount);
    } finally {
      release.complete(true);
    }
    assertThat(sums.join()).containsExactly("780|280");
  }
}
