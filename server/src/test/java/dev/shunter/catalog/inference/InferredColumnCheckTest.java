package dev.shunter.catalog.inference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import dev.shunter.catalog.CatalogSnapshot;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.connector.Discovery;
import dev.shunter.core.connector.InferredSchema;
import dev.shunter.core.connector.PinnedSnapshot;
import dev.shunter.core.connector.SharedCheck;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.inference.InferredCatalog;
import dev.shunter.core.inference.InferredColumns;
import dev.shunter.core.inference.InferredColumns.InferredColumn;
import dev.shunter.core.inference.MemoryTableStore;
import dev.shunter.core.inference.SchemaKey;
import dev.shunter.core.type.Type;
import dev.shunter.pgcatalog.SystemFunctions;
import dev.shunter.sql.AnalysisContext;
import dev.shunter.sql.Statement;
import dev.shunter.sql.StatementText;
import dev.shunter.sql.analyzer.StatementAnalyzer;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class InferredColumnCheckTest {
  private static final SchemaKey KEY = new SchemaKey("t", "");
  private static final Table TABLE =
      new Table(
          "store",
          "store",
          "t",
          Stream.of("a", "b", "c").map(name -> new TableColumn(name, Type.BIGINT, true)).toList(),
          List.of(),
          List.of(),
          new TestHandle(
              new InferredColumns(
                  KEY, List.of(new InferredColumn("a", "a", "bigint")), Map.of(), false)));

  private record TestHandle(InferredColumns inferredColumns) implements InferredSchema.Handle {
    @Override
    public TestHandle withInferredColumns(InferredColumns newColumns) {
      return new TestHandle(newColumns);
    }
  }

  private static class TimedOutSearch implements InferredSchema.ColumnSearch {
    @Override
    public void searchColumn(Table table, String columnName, long deadlineNanos) {}

    @Override
    public void sampleNewRows(Table table) {}

    @Override
    public boolean searchFractions(Table table, Set<Integer> columnIndexes, Duration timeout) {
      return false;
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a  | SELECT a / 2 FROM t WHERE b = 1
          ab | SELECT 1 FROM t WHERE (a + 1) / coalesce(b, 1) > 3
          b  | SELECT CASE WHEN a > 0 THEN b END / 2 FROM t
          b  | SELECT max(b) / count(a) FROM t
          a  | SELECT lag(a) OVER (ORDER BY b) / 2 FROM t
          ac | SELECT x / 2 FROM (SELECT a AS x FROM t UNION SELECT c FROM t) u
          b  | WITH w AS MATERIALIZED (SELECT a, b FROM t) SELECT x.b / 2 FROM w x JOIN w y USING (a)
          a  | WITH RECURSIVE r(n) AS (SELECT a FROM t UNION SELECT n / 2 FROM r) SELECT n FROM r
          a  | SELECT (SELECT c FROM t i WHERE i.b < o.a / 2 ORDER BY c + o.b LIMIT 1) FROM t o
          ab | SELECT x / 2 FROM t, unnest(ARRAY[a, b]) x
          ab | SELECT nullif(a, b + 1) / 2 FROM t
          a  | SELECT (pair).f1 / 2 FROM (SELECT ROW(a, 1) AS pair FROM t) pairs
          ab | SELECT a / 2 FROM (SELECT a FROM t INTERSECT SELECT b FROM t) common
          ab | SELECT a / 2 FROM (SELECT a FROM t EXCEPT SELECT b FROM t) remaining
          ab | SELECT a / 2 FROM (SELECT a, c FROM t EXCEPT ALL SELECT b + 1, c FROM t) remaining
          a  | SELECT a / 2 FROM t WHERE a IN (SELECT b FROM t) AND a NOT IN (SELECT c FROM t)
          a  | SELECT t.a / 2 FROM t JOIN (SELECT b AS a FROM t) other USING (a)
          c  | SELECT a, c / 2 FROM t JOIN (SELECT b AS a FROM t) other USING (a)
          a  | SELECT a / 2 FROM t INTERSECT SELECT b FROM t
          '' | SELECT b FROM (SELECT a / 2 AS half, b FROM t) halves
          '' | SELECT 1 WHERE EXISTS (SELECT a / 2 FROM t)
          '' | SELECT a::int / 5000000000, b::bigint / 2, cardinality(ARRAY[c]) / 2 FROM t
          '' | SELECT a::numeric / 2, div(b, 2), sum(c) OVER () / 2 FROM t
          """)
  void findsTheColumnsOfIntegerDivisions(String expectedNames, String query) {
    assertThat(
            listAssumptions(query).stream()
                .flatMap(assumption -> assumption.dividedColumnIndexes().stream())
                .map(index -> TABLE.columns().get(index).name())
                .distinct()
                .sorted()
                .collect(Collectors.joining()))
        .as("the searched columns")
        .isEqualTo(expectedNames);
  }

  /** DOC82. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT a / 2 FROM t JOIN (SELECT b AS a FROM t) other USING (a)",
        "SELECT a / 2, x / 2 FROM t, (SELECT 7 AS x INTERSECT SELECT b FROM t) common",
        "SELECT x / 2 FROM (SELECT a + 1 AS x FROM t INTERSECT SELECT b FROM t WHERE b > 0) s",
        "SELECT a / 2 FROM t NATURAL RIGHT JOIN (SELECT b AS a FROM t) other",
        "SELECT a / 2 FROM t LEFT JOIN (SELECT DISTINCT b AS a FROM t) other USING (a)",
        "SELECT j.a / 2 FROM (t JOIN (SELECT b AS a FROM t) other USING (a)) j",
        "SELECT j.a / 2 FROM t JOIN (SELECT b AS a FROM t) other USING (a) AS j",
        "SELECT a / 2, b / 2 FROM (SELECT 7 AS b) seven LEFT JOIN t USING (b)",
        "WITH w AS (SELECT * FROM t JOIN (SELECT b AS a FROM t) o USING (a)) SELECT a / 2 FROM w",
        "WITH w AS (SELECT a FROM t EXCEPT SELECT b FROM t) SELECT x.a / 2 FROM w x, w y",
        "SELECT a / 2 FROM (SELECT a FROM t EXCEPT SELECT b FROM t) s GROUP BY ROLLUP (a)",
        "SELECT a / 2, coalesce(7, b) / 2 FROM t",
        "SELECT a / 2, CASE WHEN true THEN 7 ELSE b END / 2 FROM t",
        "SELECT x / 2 FROM t, LATERAL (VALUES (a), (b)) v(x)",
        "SELECT x / 2 FROM (SELECT a FROM t UNION ALL SELECT nullif(7, b) FROM t) s(x)",
        "SELECT a / 2, nullif(7, b) / 2 FROM t"
      })
  void findsAColumnThatOnlyGivesAnOperandItsType(String query) {
    findsTheColumnsOfIntegerDivisions("ab", query);
  }

  /** DOC94. */
  @ParameterizedTest
  @ValueSource(strings = {"seven.b", "ROLLUP (seven.b)"})
  void findsAUsingColumnWhenGroupingByItsNarrowerInput(String key) {
    findsTheColumnsOfIntegerDivisions(
        "b", "SELECT b / 2 FROM (SELECT 7 AS b) seven LEFT JOIN t USING (b) GROUP BY " + key);
  }

  @Test
  void samplesNewRowsOnlyForAReadOfAllColumns() {
    assertThat(listAssumptions("SELECT a, b FROM t")).isEmpty();
    assertThat(listAssumptions("SELECT a, b, c FROM t")).isEmpty();
    assertThat(listAssumptions("SELECT to_jsonb(t) FROM t")).hasSize(1);
    assertThat(listAssumptions("SELECT 1 FROM t NATURAL JOIN t other")).hasSize(1);
    assertThat(listAssumptions("SELECT * FROM t"))
        .containsExactly(new SchemaAssumption(TABLE, true, Set.of()));
  }

  @Test
  void refusesADivisionWhoseSearchTimesOut() {
    FractionSearch search = new FractionSearch(listAssumptions("SELECT a / 2 FROM t"));
    SharedCheck.Reading reading = new SharedCheck.Reading(null, System.nanoTime());

    assertThatThrownBy(() -> search.searchCurrentState(new TimedOutSearch(), _ -> null, reading))
        .hasFieldOrPropertyWithValue("state", SqlState.FEATURE_NOT_SUPPORTED)
        .hasMessageContaining("column \"a\"");
  }

  @Test
  void refusesADivisionWhoseWiderTypeCannotBeCommitted() {
    InferredCatalog catalog = new InferredCatalog();
    catalog.setStore(
        new MemoryTableStore() {
          @Override
          public boolean isWritable() {
            return false;
          }
        });
    SchemaAssumption assumption = listAssumptions("SELECT a / 2 FROM t").getFirst();
    assumption.rejectUncommittedFractions(catalog);

    catalog.proposeType(KEY, "a", "float8");

    assertThatThrownBy(() -> assumption.rejectUncommittedFractions(catalog))
        .hasFieldOrPropertyWithValue("state", SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE)
        .hasMessageContaining("until every planner is upgraded");
  }

  /** DOC70 and KA16. A retry reads another snapshot than the pinned one. */
  @Test
  void searchesEachSnapshotOnce() {
    List<String> searchedIds = new ArrayList<>();
    var columnSearch =
        new TimedOutSearch() {
          @Override
          public boolean searchSnapshotFractions(
              Table table, Set<Integer> columnIndexes, Duration timeout, String snapshotId) {
            return searchedIds.add(snapshotId);
          }
        };
    FractionSearch search = new FractionSearch(listAssumptions("SELECT a / 2 FROM t"));
    for (String id : List.of("first", "second")) {
      var snapshot = new PinnedSnapshot(id, _ -> fail("a search opened a session"));
      var reading = new SharedCheck.Reading(null, System.nanoTime());
      assertThat(search.searchCurrentState(columnSearch, _ -> snapshot, reading))
          .contains(snapshot);
    }

    for (String id : List.of("first", "retry", "second", "retry")) {
      search.searchSnapshot(columnSearch, id, () -> false);
    }

    assertThat(searchedIds).containsExactly("first", "second", "retry");
  }

  private static List<SchemaAssumption> listAssumptions(String query) {
    CatalogSnapshot catalog =
        new CatalogSnapshot(
            1, List.of("store"), List.of(new Discovery(List.of(TABLE))), List.of(), Map.of());
    Statement statement =
        new StatementAnalyzer(SystemFunctions.createRegistry())
            .analyze(
                new StatementText(query),
                new AnalysisContext(catalog, List.of("store"), ZoneOffset.UTC, List.of()));
    return SchemaAssumption.listAssumptions(((Statement.Query) statement).query().getTemplate());
  }
}
