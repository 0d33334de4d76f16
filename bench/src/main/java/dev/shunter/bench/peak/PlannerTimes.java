package dev.shunter.bench.peak;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.shunter.bench.load.Endpoint;
import dev.shunter.bench.load.LoadDriver;
import dev.shunter.bench.load.QueryRecord;
import dev.shunter.bench.workload.QueryClass;
import dev.shunter.sandbox.support.Json;
import dev.shunter.sandbox.support.Tasks;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/**
 * The planners' own times of the queries that they still list in {@code shunter.queries}. They are
 * read after the load, so as not to disturb it.
 */
final class PlannerTimes {
  private static final Pattern PARAMETER = Pattern.compile("\\$\\d+");

  /** Every other column in milliseconds is a part of a query's time, in whichever release. */
  private static final Set<String> ESTIMATE_COLUMNS =
      Set.of("predicted_ms", "best_known_ms", "lower_bound_ms", "rival_ms");

  /**
   * {@code values} has the times, and the count of statements, by column. {@code parts} has the
   * column {@code times}, which earlier releases lack.
   */
  record Row(QueryClass queryClass, Map<String, Double> values, Map<String, Double> parts) {
    double getElapsedMillis() {
      return values.getOrDefault("elapsed_ms", Double.NaN);
    }
  }

  private PlannerTimes() {}

  /** Returns the rows of {@code records}, which are ordered by arrival, that had no error. */
  static List<Row> readRows(List<Endpoint> planners, List<QueryRecord> records) {
    if (records.isEmpty()) {
      return List.of();
    }
    Map<String, QueryClass> classesByText = new HashMap<>();
    records.forEach(
        record -> classesByText.put(record.query().text(), record.query().queryClass()));
    Queue<Row> rows = new ConcurrentLinkedQueue<>();
    Tasks.runConcurrently(
        "read shunter.queries",
        planners,
        planner -> {
          try (Connection connection = planner.openConnection(LoadDriver.DEFAULT_TIMEOUT);
              Statement statement = connection.createStatement()) {
            // An age rather than a time, because the machines' clocks differ.
            long ageNanos = System.nanoTime() - records.getFirst().scheduledNanos();
            ResultSet result =
                statement.executeQuery(
                    """
                    SELECT * FROM shunter.local_queries
                    WHERE error_code IS NULL AND NOT is_exploration AND finished_at > now() - interval '%d milliseconds'
                    """
                        .formatted(TimeUnit.NANOSECONDS.toMillis(ageNanos)));
            while (result.next()) {
              String text =
                  PARAMETER.matcher(String.valueOf(result.getString("text"))).replaceAll("?");
              if (classesByText.get(text) instanceof QueryClass queryClass) {
                rows.add(readRow(queryClass, result));
              }
            }
          } catch (SQLException | JsonProcessingException exception) {
            System.out.println("Cannot read a planner's queries: " + exception.getMessage());
          }
        });
    return List.copyOf(rows);
  }

  private static Row readRow(QueryClass queryClass, ResultSet result)
      throws SQLException, JsonProcessingException {
    Map<String, Double> parts = new HashMap<>();
    Map<String, Double> values = new LinkedHashMap<>();
    for (int number = 1; number <= result.getMetaData().getColumnCount(); number++) {
      String name = result.getMetaData().getColumnLabel(number);
      if (name.equals("statement_count")
          || (name.endsWith("_ms") && !ESTIMATE_COLUMNS.contains(name))) {
        values.put(name, result.getDouble(number));
      } else if (name.equals("times")) {
        Json.MAPPER
            .readTree(result.getString(number))
            .forEachEntry((label, millis) -> parts.put(label, millis.asDouble()));
      }
    }
    return new Row(queryClass, values, parts);
  }
}
