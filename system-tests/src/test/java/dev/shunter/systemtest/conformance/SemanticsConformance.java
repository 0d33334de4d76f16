package dev.shunter.systemtest.conformance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.core.vector.Batch;
import dev.shunter.sandbox.Engines;
import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.systemtest.conformance.ConnectorHarness.BoundFragment;
import dev.shunter.systemtest.conformance.ConnectorHarness.PushedRun;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The part of the suite that compares answers with the reference. */
abstract class SemanticsConformance extends ConnectorFixture {
  private static final List<ConformanceCase> CASES = ConformanceCase.loadCases();

  SemanticsConformance(Engines engines, BackendKind kind) {
    super(engines, kind);
  }

  /**
   * Returns the sections of conformance/cases.txt whose queries the backend must evaluate entirely.
   * The name {@code sent-table} requires joins with sent tables.
   */
  protected abstract Set<String> getPushedSections();

  @TestFactory
  Stream<DynamicTest> answersAsTheReferenceWhetherPushedOrNot() {
    return CASES.stream()
        .map(ConformanceCase::section)
        .distinct()
        .map(
            section ->
                dynamicTest(
                    section,
                    () ->
                        checkCases(
                            CASES.stream().filter(testCase -> testCase.section().equals(section)),
                            "UTC")));
  }

  /** The system property conformance.queries sets the count for a longer run. */
  @Test
  void answersComposedQueriesAsTheReference() {
    checkCases(
        LongStream.range(0, Long.getLong("conformance.queries", 100))
            .mapToObj(
                seed ->
                    new ConformanceCase("composed", new QueryComposer(seed).composeQuery(), false)),
        "UTC");
  }

  @ParameterizedTest
  @ValueSource(strings = {"America/New_York", "Asia/Kolkata", "Atlantic/Azores"})
  void followsTheSessionsTimeZone(String timeZone) {
    checkCases(
        Stream.of(
                "date_trunc('month', day)",
                "moment::timestamptz",
                "moment > timestamptz '2024-01-01 03:00+00'",
                "moment >= timestamptz '2025-03-09 07:15+00'",
                "moment <= timestamptz '2025-03-09 07:30+00'",
                "moment <> timestamptz '2024-10-27 00:30+00'",
                "moment < timestamptz '2024-10-26 23:45+00'",
                "day < timestamptz '2024-01-01 03:00+00'",
                "extract(hour FROM moment AT TIME ZONE 'UTC')")
            .map(
                value ->
                    new ConformanceCase(
                        "time-zone", "SELECT id, " + value + " FROM samples", false)),
        timeZone);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100, 3000, 65_536, 1_000_000})
  void filtersByAnyNumberOfKeys(int keyCount) {
    List<Long> keys = LongStream.rangeClosed(1, keyCount).map(index -> 7 * index).boxed().toList();
    BoundFragment fragment =
        harness.prepareQuery("SELECT id FROM numbers WHERE id = ANY($1)", keys);
    try (BackendSession session = harness.openSession(false, 1)) {
      assertThat(fragment.readRows(session).stream().map(Long::valueOf).sorted().toList())
          .isEqualTo(keys.stream().filter(key -> key <= ConformanceData.NUMBER_COUNT).toList());
    }
  }

  @Test
  void filtersByManyTextKeysAndByWiderKeys() {
    List<String> texts = harness.readRows("SELECT padding FROM numbers WHERE id <= 5000");
    List<Long> wideKeys = LongStream.range(-5000, 3).boxed().toList();
    assertThat(harness.readRows("SELECT count(*) FROM numbers WHERE padding = ANY($1)", texts))
        .containsExactly("5000");
    assertThat(
            harness.readRows(
                "SELECT count(*) FROM numbers WHERE bucket = ANY($1::int8[])", wideKeys))
        .containsExactly("3092");
  }

  @Test
  void readsEveryRowOnceWhenSplit() {
    BoundFragment fragment = harness.prepareQuery("SELECT id FROM numbers WHERE bucket <> 0");
    List<Long> ids = new ArrayList<>();
    try (BackendSession session = harness.openSession(false, 4)) {
      fragment.executeIn(
          session,
          fragment.prepared().isSplittable() ? 4 : 1,
          batch -> {
            for (int row = 0; row < batch.rowCount(); row++) {
              ids.add((Long) batch.getColumn(0).getValue(row));
            }
          });
      session.verifySnapshot();
    }
    assertThat(ids.stream().sorted().toList())
        .isEqualTo(
            LongStream.rangeClosed(1, ConformanceData.NUMBER_COUNT)
                .filter(id -> id % 97 != 0)
                .boxed()
                .toList());
  }

  /** Sends all rows of a table back to the backend, which joins them and returns them. */
  @ParameterizedTest
  @ValueSource(strings = {"samples", "extremes", "samples WHERE id < 0"})
  void joinsWithASentTable(String source) {
    BoundFragment rows = harness.prepareQuery("SELECT * FROM " + source);
    BoundFragment links = harness.prepareQuery("SELECT sample_id FROM links");
    List<Column> sentColumns =
        rows.plan().columns().stream()
            .map(column -> new Column(1000 + column.id(), column.name(), column.type()))
            .toList();
    PlanNode join =
        new PlanNode.Join(
            JoinKind.INNER,
            links.plan(),
            new PlanNode.SentTable(0, sentColumns),
            new Comparison(
                ComparisonOperator.EQUAL,
                new ColumnReference(links.plan().columns().getFirst()),
                new ColumnReference(sentColumns.getFirst())));
    PreparedFragment prepared = harness.getConnector().prepareFragment(join);
    if (prepared == null) {
      assertThat(getPushedSections()).doesNotContain("sent-table");
      return;
    }
    List<Batch> batches = new ArrayList<>();
    List<String> joinedRows = new ArrayList<>();
    try (BackendSession session = harness.openSession(true, 1)) {
      rows.executeIn(session, 1, batches::add);
      session.executeFragment(
          prepared,
          new FragmentArguments(links.context(), List.of(batches), 1),
          batch -> ConnectorHarness.formatRows(batch, join.columns(), ZoneOffset.UTC, joinedRows));
    }
    String query =
        "SELECT sample_id, s.* FROM links JOIN (SELECT * FROM " + source + ") s ON id = sample_id";
    assertThat(new Outcome(joinedRows, null).sortRows())
        .isEqualTo(ConformanceData.getFor(engines).getExpectedOutcome(query, "UTC").sortRows());
  }

  void checkCases(Stream<ConformanceCase> cases, String timeZone) {
    List<String> failures =
        cases.toList().parallelStream()
            .map(testCase -> findFailure(testCase, timeZone))
            .filter(Objects::nonNull)
            .toList();
    assertThat(failures).withFailMessage(() -> String.join("\n", failures)).isEmpty();
  }

  private String findFailure(ConformanceCase testCase, String timeZone) {
    String query = testCase.query();
    Outcome expected = ConformanceData.getFor(engines).getExpectedOutcome(query, timeZone);
    String difference =
        findDifference(testCase, harness.runUnpushed(query, ZoneId.of(timeZone)), expected);
    if (difference != null) {
      return "NOT PUSHED " + query + ": " + difference;
    }
    PushedRun pushed = harness.runPushed(query, ZoneId.of(timeZone));
    difference = findDifference(testCase, pushed.outcome(), expected);
    if (difference != null) {
      return "PUSHED " + query + ": " + difference + " from " + pushed.nativeTexts();
    }
    boolean isRequired = !testCase.isExtreme() && getPushedSections().contains(testCase.section());
    return isRequired && pushed.shortfall() != null
        ? "NOT ENTIRELY PUSHED " + query + ": " + pushed.shortfall()
        : null;
  }

  private static String findDifference(ConformanceCase testCase, Outcome actual, Outcome expected) {
    return testCase.isOrdered()
        ? actual.findDifference(expected)
        : actual.sortRows().findDifference(expected.sortRows());
  }
}
