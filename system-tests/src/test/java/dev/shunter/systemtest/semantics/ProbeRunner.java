package dev.shunter.systemtest.semantics;

import dev.shunter.core.datetime.DateTimes;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.function.EvaluationContext;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Evaluates probes in PostgreSQL and in Shunter, and compares type, value and SQLSTATE. */
final class ProbeRunner {
  private static final int CHUNK_SIZE = 2000;
  private static final int CONNECTION_COUNT = 4;
  private static final String EVALUATOR =
      """
      CREATE FUNCTION pg_temp.evaluate(expression text) RETURNS text LANGUAGE plpgsql AS $body$
      DECLARE result text;
      BEGIN
        EXECUTE $$SELECT pg_typeof(v)::text || CASE num_nulls(v) WHEN 1 THEN ' NULL' ELSE format(' [%s]', v) END
          FROM (SELECT $$ || expression || ' AS v OFFSET 0) s' INTO result;
        RETURN result;
      EXCEPTION WHEN OTHERS THEN RETURN 'error ' || SQLSTATE;
      END $body$""";

  /** The refusals that docs/functions.md lists. Any other refusal is a mismatch. */
  private static final Pattern DOCUMENTED_REFUSAL =
      Pattern.compile(
          "multidimensional|explicit bounds|more than 18 hours|ISO week field|EEEE or RN|options b and e|conversion with encoding");

  /** Functions whose last bit depends on the C library of the PostgreSQL server. */
  private static final Pattern TRANSCENDENTAL_CALL =
      Pattern.compile(
          "\"(a?(sin|cos|tan)[hd]?|atan2d?|cot|cbrt|exp|ln|log(10)?|pow(er)?)\"\\(.*|.*OPERATOR\\((\\^|\\|\\|/)\\).*");

  private static final Pattern DOUBLE_RESULT = Pattern.compile("double precision \\[(.*)]");

  private final String jdbcUrl;

  ProbeRunner(String jdbcUrl) {
    this.jdbcUrl = jdbcUrl;
  }

  /** Returns a description of each probe whose outcomes differ. */
  List<String> findMismatches(List<Probe> probes, String timeZone)
      throws InterruptedException, ExecutionException {
    try (ExecutorService executor = Executors.newFixedThreadPool(CONNECTION_COUNT)) {
      List<Future<List<String>>> results = new ArrayList<>();
      for (int start = 0; start < probes.size(); start += CHUNK_SIZE) {
        List<Probe> chunk = probes.subList(start, Math.min(probes.size(), start + CHUNK_SIZE));
        results.add(executor.submit(() -> compareChunk(chunk, timeZone)));
      }
      List<String> mismatches = new ArrayList<>();
      for (Future<List<String>> result : results) {
        mismatches.addAll(result.get());
      }
      return mismatches;
    }
  }

  private List<String> compareChunk(List<Probe> probes, String timeZone) throws SQLException {
    EvaluationContext context =
        new EvaluationContext(List.of(), ZoneId.of(timeZone), DateTimes.readClock(), null);
    List<String> mismatches = new ArrayList<>();
    try (Connection connection = DriverManager.getConnection(jdbcUrl);
        Statement setup = connection.createStatement();
        PreparedStatement query =
            connection.prepareStatement("SELECT pg_temp.evaluate(unnest(?))")) {
      setup.execute(
          EVALUATOR
              + "; SET TimeZone = '"
              + timeZone
              + "'; SET client_min_messages = error; SET search_path = extensions");
      query.setObject(1, probes.stream().map(Probe::sql).toArray(String[]::new));
      ResultSet rows = query.executeQuery();
      for (Probe probe : probes) {
        rows.next();
        String expected = rows.getString(1);
        String actual = evaluate(probe, context, expected);
        if (!expected.equals(actual) && !differsInLastBit(probe, expected, actual)) {
          mismatches.add(
              "%s in %s: PostgreSQL %.300s, Shunter %.300s"
                  .formatted(probe.sql(), timeZone, expected, actual));
        }
      }
    }
    return mismatches;
  }

  private static String evaluate(Probe probe, EvaluationContext context, String expected) {
    try {
      return probe.evaluation().apply(context);
    } catch (SqlException e) {
      boolean isDocumented =
          e.getState() == SqlState.FEATURE_NOT_SUPPORTED
              && DOCUMENTED_REFUSAL.matcher(e.getMessage()).find();
      return isDocumented ? expected : "error " + e.getState().getCode();
    } catch (RuntimeException e) {
      return e + " at " + Arrays.stream(e.getStackTrace()).limit(2).toList();
    }
  }

  private static boolean differsInLastBit(Probe probe, String expected, String actual) {
    Matcher expectedResult = DOUBLE_RESULT.matcher(expected);
    Matcher actualResult = DOUBLE_RESULT.matcher(actual);
    if (!TRANSCENDENTAL_CALL.matcher(probe.sql()).matches()
        || !expectedResult.matches()
        || !actualResult.matches()) {
      return false;
    }
    double expectedValue = Double.parseDouble(expectedResult.group(1));
    return Math.abs(expectedValue - Double.parseDouble(actualResult.group(1)))
        <= 2 * Math.ulp(expectedValue);
  }
}
