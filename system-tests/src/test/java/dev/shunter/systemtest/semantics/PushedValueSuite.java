package dev.shunter.systemtest.semantics;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.shunter.core.conversion.TextCodec;
import dev.shunter.core.conversion.ValueOrdering;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.type.Type;
import dev.shunter.sandbox.Engines;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.engine.BackendServer;
import dev.shunter.systemtest.conformance.ConnectorHarness;
import dev.shunter.systemtest.conformance.ConnectorHarness.PushedRun;
import dev.shunter.systemtest.conformance.Outcome;
import dev.shunter.systemtest.support.EmptyBackend;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/**
 * Runs each overload, cast and comparison with one operand stored in an engine. Whatever the
 * connector pushes must have Shunter's own outcome, which {@link ValueSemanticsTest} verifies. That
 * test's system properties apply here too. A run takes a quarter of the calls and comparisons,
 * unless {@code shunter.semantics.exhaustive} is true.
 */
abstract class PushedValueSuite {
  static final String BACKEND = EmptyBackend.NAME;

  private static final int TABLE_ROW_COUNT = 40;
  private static final int SAMPLING_DIVISOR = 4;

  private record SampleTable(String name, Type type, Map<Integer, Sample> samplesById) {}

  /** A query, with the stored values that it reads. */
  private record Query(String text, String storedValues) {}

  private final BackendKind kind;
  private final int minimumPushedCount;

  PushedValueSuite(BackendKind kind, int minimumPushedCount) {
    this.kind = kind;
    this.minimumPushedCount = minimumPushedCount;
  }

  /**
   * Creates a table with the indexed column {@code id} and the column {@code v}.
   *
   * @param samplesById mutable; the samples that the engine cannot store must be removed
   * @return the table's declaration, or null if it needs none
   */
  abstract Map<String, Object> createTable(
      BackendServer server, String name, Type type, Map<Integer, Sample> samplesById)
      throws Exception;

  Engines getEngines() {
    return Engines.REAL;
  }

  static List<Map<String, String>> declareColumns(String valueType) {
    return List.of(Map.of("name", "id", "type", "integer"), Map.of("name", "v", "type", valueType));
  }

  @Test
  final void pushedExpressionsHaveTheReferenceOutcome() throws Exception {
    List<Probe> probes = createProbes();
    List<SampleTable> tables = createTables(probes);
    try (Sandbox sandbox =
            Sandbox.up(EmptyBackend.createOptions(kind).engines(getEngines()).build());
        ConnectorHarness harness = loadTables(sandbox, tables)) {
      LongAdder pushedCount = new LongAdder();
      List<String> mismatches =
          createQueries(probes, tables).parallelStream()
              .map(query -> findMismatch(harness, query, pushedCount))
              .filter(Objects::nonNull)
              .toList();
      mismatches.forEach(System.out::println);
      System.out.printf("%s: %d mismatches, %s pushed%n", kind, mismatches.size(), pushedCount);
      assertThat(mismatches.stream().limit(20)).isEmpty();
      assertThat(pushedCount.sum()).as("pushed queries").isGreaterThan(minimumPushedCount);
    }
  }

  private static List<Probe> createProbes() {
    List<Probe> probes = new ArrayList<>(FunctionProbes.createAll(_ -> true));
    probes.addAll(TypeProbes.createComparisonProbes());
    probes.addAll(UnicodeProbes.createAll());
    if (!Boolean.getBoolean("shunter.semantics.exhaustive")) {
      Random random = new Random(Samples.SEED);
      probes.removeIf(_ -> random.nextInt(SAMPLING_DIVISOR) != 0);
    }
    probes.addAll(TypeProbes.createCastProbes());
    probes.addAll(TypeProbes.createInputProbes());
    probes.addAll(TypeProbes.createZeroComparisonProbes());
    probes.addAll(VersionProbes.createAll());
    return probes;
  }

  /** Small tables keep the unpushed runs fast. The first of each type has its ordinary values. */
  private static List<SampleTable> createTables(List<Probe> probes) {
    Map<Type, Set<Sample>> samplesByType = new LinkedHashMap<>();
    for (Probe probe : probes) {
      for (Sample operand : probe.operands()) {
        samplesByType
            .computeIfAbsent(operand.type(), type -> new LinkedHashSet<>(Samples.listValues(type)))
            .add(operand);
      }
    }
    List<SampleTable> tables = new ArrayList<>();
    for (Set<Sample> samples : samplesByType.values()) {
      for (List<Sample> rows : Iterables.partition(samples, TABLE_ROW_COUNT)) {
        Map<Integer, Sample> samplesById = new LinkedHashMap<>();
        rows.forEach(row -> samplesById.put(samplesById.size(), row));
        tables.add(new SampleTable("values_" + tables.size(), rows.getFirst().type(), samplesById));
      }
    }
    return tables;
  }

  private ConnectorHarness loadTables(Sandbox sandbox, List<SampleTable> tables) throws Exception {
    Map<String, Object> declarations = new HashMap<>();
    for (SampleTable table : tables) {
      declarations.put(
          table.name,
          createTable(
              sandbox.getBackendServer(BACKEND), table.name, table.type, table.samplesById));
    }
    declarations.values().removeIf(Objects::isNull);
    Map<String, Object> configuration = new HashMap<>(sandbox.getBackendConfiguration(BACKEND));
    configuration.replace("tables", declarations);
    return new ConnectorHarness(BACKEND, configuration).discoverTables();
  }

  private static List<Query> createQueries(List<Probe> probes, List<SampleTable> tables) {
    Map<Sample, String> sources = new HashMap<>();
    Set<Query> queries = new LinkedHashSet<>();
    for (SampleTable table : tables) {
      table.samplesById.forEach(
          (id, sample) -> sources.put(sample, table.name + " WHERE id = " + id));
      queries.addAll(createAggregations(table));
    }
    for (Probe probe : probes) {
      for (Sample operand : probe.operands()) {
        if (sources.containsKey(operand)) {
          String expression = probe.sql().replaceFirst(Pattern.quote(operand.formatSql()), "v");
          queries.add(
              new Query(
                  "SELECT " + expression + " FROM " + sources.get(operand), operand.formatSql()));
        }
      }
    }
    return List.copyOf(queries);
  }

  /** Aggregates pairs of ordinary values, except ties, of which min and max may return either. */
  private static List<Query> createAggregations(SampleTable table) {
    Map<Integer, Sample> samples = new TreeMap<>(table.samplesById);
    samples.values().retainAll(Samples.listValues(table.type));
    List<Integer> ids = List.copyOf(samples.keySet());
    List<Query> queries = new ArrayList<>();
    for (String name :
        ids.isEmpty() ? List.<String>of() : FunctionProbes.listAggregates(table.type)) {
      for (List<Integer> pair : Samples.combine(List.of(ids, ids), Samples.COMBINATION_COUNT)) {
        List<Sample> values = pair.stream().distinct().map(samples::get).toList();
        if (!name.matches("min|max") || !isTie(values)) {
          queries.add(
              new Query(
                  "SELECT %s(v) FROM %s WHERE id + 0 IN (%d, %d)"
                      .formatted(name, table.name, pair.getFirst(), pair.getLast()),
                  values.stream().map(Sample::formatSql).toList().toString()));
        }
      }
    }
    return queries;
  }

  private static boolean isTie(List<Sample> samples) {
    Type type = samples.getFirst().type();
    List<Object> values =
        samples.stream()
            .filter(sample -> sample.text() != null)
            .map(sample -> TextCodec.parse(type, sample.text(), ZoneOffset.UTC))
            .toList();
    return values.size() == 2
        && ValueOrdering.getComparator(type).compare(values.getFirst(), values.getLast()) == 0;
  }

  private static String findMismatch(ConnectorHarness harness, Query query, LongAdder pushedCount) {
    try {
      if (harness.prepareQuery(query.text) == null) {
        return null;
      }
    } catch (SqlException _) {
      // The analysis has failed, so no backend receives the expression.
      return null;
    }
    PushedRun pushed = harness.runPushed(query.text, ZoneOffset.UTC);
    if (pushed.shortfall() != null) {
      return null;
    }
    pushedCount.increment();
    Outcome expected = harness.runUnpushed(query.text, ZoneOffset.UTC);
    // PostgreSQL skips a failing operand of a strict function if the other is the constant NULL.
    boolean isSkippable = expected.errorCode() != null && query.text.contains("(NULL::");
    return removeMessage(expected).equals(removeMessage(pushed.outcome()))
            || (isSkippable && pushed.outcome().rows().equals(List.of("<null>")))
        ? null
        : "MISMATCH %.200s with v = %.100s: expected %.200s, but got %.200s"
            .formatted(query.text, query.storedValues, expected, pushed.outcome());
  }

  private static Outcome removeMessage(Outcome outcome) {
    return outcome.errorCode() == null
        ? outcome
        : new Outcome(outcome.rows(), outcome.errorCode().split(" ", 2)[0]);
  }
}
