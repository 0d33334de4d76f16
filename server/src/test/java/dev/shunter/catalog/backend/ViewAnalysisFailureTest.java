package dev.shunter.catalog.backend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.shunter.catalog.CatalogSnapshot;
import dev.shunter.catalog.Relation;
import dev.shunter.catalog.ViewColumnCache;
import dev.shunter.catalog.ViewColumns;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.catalog.View;
import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.pgcatalog.SessionContext;
import dev.shunter.pgcatalog.SystemFunctions;
import dev.shunter.pgcatalog.node.NodeServices;
import dev.shunter.sql.analyzer.StatementAnalyzer;
import dev.shunter.testing.KnownBug;
import java.lang.reflect.InvocationHandler;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** CORE92, CORE101, CORE102: transient errors and memory limits in the analysis of a view. */
class ViewAnalysisFailureTest {
  private static final View VALID_VIEW =
      new View("reports", "valid", "SELECT 1 n" + " UNION ALL SELECT 1".repeat(100), null);
  private static final View INVALID_VIEW = new View("reports", "invalid", "TABLE missing", null);

  /** The lexer reserves about 1 MB for this text. */
  private static final String LARGE_DEFINITION = "SELECT '" + "x".repeat(500_000) + "' n";

  private CatalogSnapshot catalog = createCatalog(List.of(VALID_VIEW, INVALID_VIEW));

  private static final class LimitedMeter extends WorkMeter {
    private final long byteLimit;

    LimitedMeter(long byteLimit) {
      this.byteLimit = byteLimit;
    }

    @Override
    protected void reserveMemory(long byteCount) {
      if (byteCount > byteLimit) {
        throw new SqlException(SqlState.OUT_OF_MEMORY, byteCount + " bytes exceed " + byteLimit);
      }
    }

    @Override
    public long getByteLimit() {
      return byteLimit;
    }

    <T> T runAction(Supplier<T> action) {
      return runAsCurrent(action);
    }
  }

  private static final class FailingMeter extends WorkMeter {
    private final SqlState state;

    FailingMeter(SqlState state) {
      this.state = state;
    }

    @Override
    public void checkLimits() {
      throw new SqlException(state, "injected failure");
    }

    <T> T runAction(Supplier<T> action) {
      return runAsCurrent(action);
    }

    void assertErrorPropagates(Runnable action) {
      runAsCurrent(() -> assertThatThrownBy(action::run))
          .isInstanceOfSatisfying(
              SqlException.class, error -> assertThat(error.getState()).isEqualTo(state));
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"OUT_OF_MEMORY", "QUERY_CANCELED"})
  void failsTheListingOfColumns(SqlState state) {
    SessionContext session = createSession();
    Relation relation = catalog.findRelation("reports", "valid");

    new FailingMeter(state).assertErrorPropagates(() -> session.listColumns(relation));

    assertThat(session.listColumns(relation)).hasSize(1);
  }

  @Test
  void listsAnInvalidViewWithoutColumns() {
    assertThat(createSession().listColumns(catalog.findRelation("reports", "invalid"))).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"OUT_OF_MEMORY", "QUERY_CANCELED"})
  void failsAReloadThatWouldBreakTheView(SqlState state) {
    List<View> nextViews = List.of(new View("reports", "valid", INVALID_VIEW.definition(), null));
    var check =
        new ViewRegressionCheck(
            SystemFunctions.createRegistry(),
            catalog,
            createCatalog(nextViews),
            _ -> false,
            (_, _) -> {});

    new FailingMeter(state)
        .assertErrorPropagates(() -> check.rejectRegressions(List.of(), nextViews));
  }

  @Test
  void releasesTheMemoryOfEachAnalysis() {
    List<View> views =
        IntStream.range(0, 20)
            .mapToObj(index -> new View("reports", "view" + index, LARGE_DEFINITION, null))
            .toList();
    catalog = createCatalog(views);

    assertThat(new LimitedMeter(8 << 20).runAction(() -> countColumns(views))).isEqualTo(20);
  }

  /** CORE101. The limits are above and below the planning limit. */
  @ParameterizedTest
  @ValueSource(ints = {140, 16})
  void treatsAViewAboveTheMemoryLimitAsInvalid(int megabyteLimit) {
    List<View> views = createOversizedViews();
    catalog = createCatalog(views);
    var check =
        new ViewRegressionCheck(
            SystemFunctions.createRegistry(), catalog, catalog, _ -> false, (_, _) -> {});

    int columnCount =
        new LimitedMeter(megabyteLimit << 20)
            .runAction(
                () -> {
                  check.rejectRegressions(List.of(), views);
                  return countColumns(views);
                });

    assertThat(columnCount).isEqualTo(1);
  }

  /** CORE101. Any analysis fails under the failing meter. */
  @Test
  void analyzesAViewAgainOnlyAfterAChangeOfWhatItNames() {
    View outer = new View("reports", "outer", "TABLE reports.middle", null);
    View middle = new View("reports", "middle", LARGE_DEFINITION + ", * FROM reports.base", null);
    View base = new View("reports", "base", "SELECT 1 a", null);
    SessionContext session = createSession();
    Supplier<List<TableColumn>> listing =
        () -> session.listColumns(catalog.findRelation("reports", "outer"));
    FailingMeter failingMeter = new FailingMeter(SqlState.QUERY_CANCELED);

    catalog = createCatalog(List.of(outer, middle));
    assertThat(listing.get()).isEmpty();
    assertThat(failingMeter.runAction(listing)).isEmpty();

    catalog = createCatalog(List.of(outer, middle, base));
    assertThat(listing.get()).hasSize(2);
    catalog = createCatalog(List.of(outer, middle, base, VALID_VIEW));
    assertThat(failingMeter.runAction(listing)).hasSize(2);

    catalog =
        createCatalog(List.of(outer, middle, new View("reports", "base", "SELECT 1 a, 2 b", null)));
    failingMeter.assertErrorPropagates(() -> assertThat(listing.get()).hasSize(3));
    assertThat(listing.get()).hasSize(3);
  }

  /** Each row of {@code shunter.views} makes this call. Any analysis fails under the meter. */
  @Test
  @KnownBug(id = "CORE101", symptom = "injected failure")
  void analyzesAnUnchangedInvalidViewOnlyOnce() {
    View view = new View("reports", "large", LARGE_DEFINITION + " FROM missing", null);
    catalog = createCatalog(List.of(view));
    StatementAnalyzer analyzer = new StatementAnalyzer(SystemFunctions.createRegistry());
    Supplier<Object> check =
        () ->
            assertThatThrownBy(() -> ViewColumns.analyzeView(analyzer, catalog, view, true))
                .hasMessageContaining("missing");

    var _ = check.get();

    var _ = new FailingMeter(SqlState.QUERY_CANCELED).runAction(check);
  }

  /** Returns a view that expands to about 200 MB of tokens, and its valid base view. */
  private static List<View> createOversizedViews() {
    String definition = "TABLE reports.base" + " UNION ALL TABLE reports.base".repeat(199);
    View oversized = new View("reports", "oversized", definition, null);
    return List.of(oversized, new View("reports", "base", LARGE_DEFINITION, null));
  }

  private int countColumns(List<View> views) {
    SessionContext session = createSession();
    return views.stream()
        .map(view -> catalog.findRelation(view.schema(), view.name()))
        .mapToInt(relation -> session.listColumns(relation).size())
        .sum();
  }

  private static CatalogSnapshot createCatalog(List<View> views) {
    return new CatalogSnapshot(1, List.of(), List.of(), views, Map.of());
  }

  /** Returns a session that has only a catalog, a column cache and the default methods. */
  private SessionContext createSession() {
    var viewColumns = new ViewColumnCache(SystemFunctions.createRegistry());
    var services =
        new NodeServices(
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            viewColumns,
            null,
            null,
            null,
            null,
            null);
    return Reflection.newProxy(
        SessionContext.class,
        (proxy, method, arguments) ->
            switch (method.getName()) {
              case "getServices" -> services;
              case "getCatalog" -> catalog;
              default -> InvocationHandler.invokeDefault(proxy, method, arguments);
            });
  }
}
