package dev.shunter.bench.workload;

import dev.shunter.sandbox.data.Dataset;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.support.SandboxException;
import dev.shunter.sandbox.support.Tasks;
import dev.shunter.sandbox.write.WriteStream;
import dev.shunter.sandbox.write.Writers;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.ToIntBiFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The parameter values of a freight dataset, with their popularity. Immutable. */
public final class ParameterDomains {
  /** The domains for templates without placeholders. */
  public static final ParameterDomains EMPTY =
      new ParameterDomains(Map.of(), WorkloadClock.STOPPED);

  private static final int HOT_KEY_COUNT = 500;

  /** The rows that one parameter can take, from the most to the least popular, or by second. */
  record Domain(
      List<String> columnNames,
      List<Object[]> rows,
      ToIntBiFunction<RandomGenerator, WorkloadClock> rowChoice) {}

  private final Map<String, Domain> domains;
  private final WorkloadClock clock;

  private ParameterDomains(Map<String, Domain> domains, WorkloadClock clock) {
    this.domains = domains;
    this.clock = clock;
  }

  /** Reads the domains from the dataset's files; {@code seed} decides which keys are popular. */
  public static ParameterDomains readDomains(Dataset dataset, long seed) throws SQLException {
    return readDomains(dataset, seed, List.of());
  }

  /** Also reads {@code addedDomains}, which replace the standard ones of their names. */
  public static ParameterDomains readDomains(
      Dataset dataset, long seed, List<SqlScript.Entry> addedDomains) throws SQLException {
    Map<String, SqlScript.Entry> entries = new LinkedHashMap<>();
    Stream.concat(SqlScript.readEntries("domains.sql").stream(), addedDomains.stream())
        .forEach(entry -> entries.put(entry.getName(), entry));
    Map<String, Domain> domains = new HashMap<>();
    try (Connection connection = dataset.openDatabase()) {
      long lastDay =
          Sql.queryLong(
              connection, "SELECT max(ordered_at)::DATE - DATE '1970-01-01' FROM sales.orders");
      Sql.executeStatement(
          connection,
          "CREATE MACRO last_order_day() AS DATE '%s'; CREATE MACRO shuffle(key) AS hash(xor(hash(key), hash(%d)))"
              .formatted(LocalDate.ofEpochDay(lastDay), seed));
      Sql.executeStatement(
          connection,
          "CREATE MACRO first_write_time() AS "
              + Template.formatLiteral(Writers.findFirstRowTime(List.of(dataset))));
      for (SqlScript.Entry entry : entries.values()) {
        domains.put(
            entry.getName(),
            Tasks.callStep(
                "read the domain at " + entry.location(), () -> readDomain(connection, entry)));
      }
    }
    return new ParameterDomains(domains, WorkloadClock.STOPPED);
  }

  /** Returns these domains, with moving windows that follow {@code newClock}. */
  public ParameterDomains withClock(WorkloadClock newClock) {
    return new ParameterDomains(domains, newClock);
  }

  WorkloadClock getClock() {
    return clock;
  }

  Object[] drawRow(String domainName, RandomGenerator random) {
    Domain domain = getDomain(domainName);
    return domain.rows().get(domain.rowChoice().applyAsInt(random, clock));
  }

  /** Returns the most popular values of each key column, such as {@code order_id}, in order. */
  public Map<String, List<Long>> listHotKeys() {
    Map<String, List<Long>> keys = new HashMap<>();
    domains.forEach(
        (name, domain) -> {
          int index = domain.columnNames().indexOf("id");
          if (index >= 0 && domain.rows().getFirst()[index] instanceof Number) {
            keys.put(
                name + "_id",
                domain.rows().stream()
                    .map(row -> ((Number) row[index]).longValue())
                    .distinct()
                    .limit(HOT_KEY_COUNT)
                    .toList());
          }
        });
    return keys;
  }

  Domain getDomain(String name) {
    Domain domain = domains.get(name);
    if (domain == null) {
      throw new SandboxException(
          "unknown parameter domain "
              + name
              + "; expected one of "
              + new TreeSet<>(domains.keySet()));
    }
    return domain;
  }

  private static Domain readDomain(Connection connection, SqlScript.Entry entry)
      throws SQLException {
    List<String> columnNames = new ArrayList<>();
    List<Object[]> rows = new ArrayList<>();
    Map<Object, Object> sharedValues = new HashMap<>();
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(entry.text())) {
      for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
        columnNames.add(result.getMetaData().getColumnLabel(column));
      }
      while (result.next()) {
        Object[] row = new Object[columnNames.size()];
        for (int index = 0; index < row.length; index++) {
          Object value = result.getObject(index + 1);
          if (value == null) {
            throw new SandboxException(
                entry.location()
                    + ": column "
                    + columnNames.get(index)
                    + " of the domain has a NULL");
          }
          row[index] =
              sharedValues.computeIfAbsent(
                  value instanceof Timestamp timestamp ? timestamp.toLocalDateTime() : value,
                  key -> key);
        }
        rows.add(row);
      }
    }
    if (rows.isEmpty()) {
      throw new SandboxException(
          "the dataset has no rows for the workload's parameter \"" + entry.getName() + "\"");
    }
    return new Domain(columnNames, rows, createRowChoice(entry, rows.size()));
  }

  private static ToIntBiFunction<RandomGenerator, WorkloadClock> createRowChoice(
      SqlScript.Entry entry, int rowCount) {
    if (entry.attributes().get("clock") instanceof String name) {
      List<String> clockNames =
          Stream.concat(
                  Stream.of(WorkloadClock.RUN),
                  Stream.of(WriteStream.values()).map(WriteStream::getLabel))
              .toList();
      if (!clockNames.contains(name)) {
        throw new SandboxException(
            "%s: clock is \"%s\"; expected one of %s"
                .formatted(entry.location(), name, clockNames));
      }
      return (_, clock) -> (int) (clock.getSeconds(name) % rowCount);
    }
    WeightedChoice popularity =
        WeightedChoice.createZipf(
            rowCount, Double.parseDouble(entry.getAttribute("zipf_exponent")));
    return (random, _) -> popularity.drawIndex(random);
  }
}
