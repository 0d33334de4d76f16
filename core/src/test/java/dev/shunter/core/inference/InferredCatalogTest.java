package dev.shunter.core.inference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two catalogs with one store stand for two planners. */
final class InferredCatalogTest {
  private static final SchemaKey KEY = new SchemaKey("events", "first");

  private static final PathSyntax SYNTAX =
      new PathSyntax() {
        @Override
        public String formatName(String path) {
          return path.replace('.', '_');
        }

        @Override
        public List<String> listParents(String path) {
          return path.contains(".") ? List.of(path.substring(0, path.indexOf('.'))) : List.of();
        }
      };

  private static final class LimitedStore extends MemoryTableStore {
    int commitCount;
    int maximumTableCount = Integer.MAX_VALUE;
    boolean hasMajority = true;

    @Override
    public synchronized void updateTables(Map<String, UnaryOperator<InferredTable>> updates) {
      if (!hasMajority) {
        throw new SqlException(SqlState.TRANSACTION_RESOLUTION_UNKNOWN, "no majority");
      }
      if (getTables().size() >= maximumTableCount
          && !getTables().keySet().containsAll(updates.keySet())) {
        throw new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, "the store is full");
      }
      commitCount++;
      super.updateTables(updates);
    }
  }

  private final LimitedStore store = new LimitedStore();
  private final InferredCatalog first = createCatalog();
  private final InferredCatalog second = createCatalog();

  /** KA18. */
  @ParameterizedTest
  @CsvSource({
    "bigint, text, bigint",
    "text, bigint, text",
    "bigint, float8, float8",
    "numeric, float8, numeric",
    "unknown, text, text",
    "bigint null, float8, float8 null"
  })
  void servesTheFirstOfConcurrentTypesUnlessItWidens(
      String firstType, String secondType, String expectedType) {
    first.proposeType(KEY, "n", firstType);
    second.proposeType(KEY, "n", secondType);

    commitPaths(first, KEY);
    commitPaths(second, KEY);

    assertThat(formatColumns(KEY)).containsExactly("n=n " + expectedType);
    assertThat(second.isOutdated(second.getColumns(KEY))).isFalse();
  }

  /** KA18. */
  @Test
  void servesNothingBeforeItsCommit() {
    store.hasMajority = false;
    assertThatThrownBy(() -> commitPaths(first, KEY, "n")).hasMessage("no majority");
    assertThat(formatColumns(KEY)).isEmpty();

    store.hasMajority = true;
    commitPaths(first, KEY);

    assertThat(formatColumns(KEY)).containsExactly("n=n text");
  }

  @ParameterizedTest
  @CsvSource({"address, address.city, address", "address.city, address, address_city"})
  void commitsOnlyOneOfAConcurrentValueAndSubdocument(
      String firstPath, String secondPath, String expectedName) {
    second.proposeType(KEY, secondPath, "text");
    commitPaths(first, KEY, firstPath);
    commitPaths(second, KEY);

    assertThat(formatColumns(KEY)).containsExactly(expectedName + "=" + firstPath + " text");
  }

  /** DOC92 and DOC102. */
  @Test
  void keepsNamesThroughAnyNumberOfReplacements() {
    commitPaths(first, KEY, "user.id");
    for (int index = 0; index < 5; index++) {
      commitPaths(second, new SchemaKey("events", "empty" + index));
    }
    SchemaKey latest = new SchemaKey("events", "latest");

    commitPaths(second, latest, "user_id");

    assertThat(formatColumns(latest)).containsExactly("user_id_=user_id text");
    assertThat(first.getColumns(latest).dormantPaths())
        .isEqualTo(Map.of("user_id", "user.id", "user", "user"));
    assertThat(first.getTable("events").versions()).hasSize(2);
  }

  @Test
  void commitsManyTablesInBatchesAndOnlyOnce() {
    List<SchemaKey> keys =
        IntStream.range(0, 10_000).mapToObj(index -> new SchemaKey("t" + index, "")).toList();
    for (SchemaKey key : keys) {
      IntStream.range(0, 10).forEach(index -> first.proposeType(key, "field" + index, "text"));
    }

    first.commitProposals(keys, SYNTAX);
    second.commitProposals(keys, SYNTAX);

    assertThat(store.getTables()).hasSameSizeAs(keys);
    assertThat(store.commitCount).isEqualTo(3);
  }

  /** CORE15, LIM13. Views and grants can still use the names of a dropped table. */
  @Test
  void keepsTheNamesOfADroppedTableInAFullStore() {
    store.maximumTableCount = 1;
    commitPaths(first, KEY, "n");
    SchemaKey key = new SchemaKey("second", "");
    first.proposeType(key, "n", "text");

    first.recordDroppedTables(Set.of("events"));
    first.commitProposals(List.of(key), SYNTAX);

    assertThat(store.getTables()).containsOnlyKeys("events");
    assertThat(first.findUnservedReason(key)).contains("the store is full", "remove_dormant_names");
  }

  @Test
  void keepsTheColumnsOfATableWhoseEntryWouldExceedItsLimit() {
    commitPaths(first, KEY, "n");

    commitPaths(first, KEY, "x".repeat(1_000_000));

    assertThat(formatColumns(KEY)).containsExactly("n=n text");
    assertThat(first.findRefusalReason(KEY)).contains("at most 1000000 characters");
    assertThat(first.findUnservedReason(KEY)).isNull();
  }

  @Test
  void returnsATableNameOnceNoDeclarationTakesIt() {
    List<String> paths = List.of("orders");
    assertThat(first.commitTableNames(KEY, paths, SYNTAX, Set.of())).containsValue("orders");

    assertThat(first.commitTableNames(KEY, paths, SYNTAX, Set.of("orders")))
        .isEqualTo(Map.of("orders", "orders_"));
    assertThat(second.commitTableNames(KEY, List.of("orders_"), SYNTAX, Set.of()))
        .isEqualTo(Map.of("orders", "orders", "orders_", "orders__"));
  }

  private InferredCatalog createCatalog() {
    InferredCatalog catalog = new InferredCatalog();
    catalog.setStore(store);
    return catalog;
  }

  private static void commitPaths(InferredCatalog catalog, SchemaKey key, String... paths) {
    List.of(paths).forEach(path -> catalog.proposeType(key, path, "text"));
    catalog.commitProposals(List.of(key), SYNTAX);
  }

  private List<String> formatColumns(SchemaKey key) {
    return first.getColumns(key).columns().stream()
        .map(column -> column.name() + "=" + column.path() + " " + column.typeName())
        .toList();
  }
}
