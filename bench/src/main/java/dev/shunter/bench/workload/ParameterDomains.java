package dev.shunter.bench.workload;

import static java.util.Objects.requireNonNull;

import dev.shunter.sandbox.SandboxException;
import dev.shunter.sandbox.data.Dataset;
import dev.shunter.sandbox.data.Sql;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** The parameter values of a freight dataset, with their popularity. Immutable. */
public final class ParameterDomains {
  /** The domains for templates without placeholders. */
  public static final ParameterDomains EMPTY = new ParameterDomains();

  /** The rows that one parameter can take, from the most to the least popular. */
  record Domain(List<String> columnNames, List<Object[]> rows, WeightedChoice popularity) {
    Object[] drawRow(RandomGenerator random) {
      return rows.get(popularity.drawIndex(random));
    }
  }

  private final Map<String, Domain> domains = new HashMap<>();

  private ParameterDomains() {}

  /** Reads the domains from the dataset's files; {@code seed} decides which keys are popular. */
  public static ParameterDomains readDomains(Dataset dataset, long seed) throws SQLException {
    ParameterDomains result = new ParameterDomains();
    try (Connection connection = dataset.openDatabase()) {
      long lastDay =
          Sql.queryLong(
              connection, "SELECT max(ordered_at)::DATE - DATE '1970-01-01' FROM sales.orders");
      Sql.executeStatement(
          connection,
          "CREATE MACRO last_order_day() AS DATE '%s'; CREATE MACRO shuffle(key) AS hash(xor(hash(key), hash(%d)))"
              .formatted(LocalDate.ofEpochDay(lastDay), seed));
      for (SqlScript.Entry entry : SqlScript.readEntries("domains.sql")) {
        result.domains.put(entry.getName(), readDomain(connection, entry));
      }
    }
    return result;
  }

  Domain getDomain(String name) {
    return requireNonNull(domains.get(name), () -> "unknown parameter domain " + name);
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
    return new Domain(
        columnNames,
        rows,
        WeightedChoice.createZipf(
            rows.size(), Double.parseDouble(entry.getAttribute("zipf_exponent"))));
  }
}
