package dev.shunter.systemtest.semantics;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.conversion.TextCodec;
import dev.shunter.core.datetime.DateTimeParser;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.type.Type;
import dev.shunter.sandbox.ReferenceDatabase;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.systemtest.support.Queries;
import dev.shunter.systemtest.support.SharedFixtures;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * KA30. Compares the value or the SQLSTATE of random date and time input with PostgreSQL's. The
 * properties {@code dates.seed} and {@code dates.count} select other input.
 */
class DateTimeInputTest {
  private static final long SEED = Long.getLong("dates.seed", 1);
  private static final int TEXT_COUNT = Integer.getInteger("dates.count", 10_000);

  /** Each line has the fragments of one kind. */
  private static final List<List<String>> FRAGMENTS =
      """
      2024-03-05 2024-02-30 2023-11-05 1883-11-18 1943-06-01 3/5/24 13/5/2024 5.3.2024 05-Mar-2024 Mar-05-24 2024/Sept/5 2024.065 2023-366 20240305 240305 0000-01-01 2024-03 J2460000 jd2460000.25 J2460000-08 5874897-12-31
      10:20 01:30:00 10:20:30.1234567 24:00 24:00:01 23:59:60 25:00 10:60 10: 10:20.5 10::5 12:00 1020 102030 102030.5 999999 T1020 T10:20:30 102030-05 allballs
      0 1 5 05 12 13 31 32 69 70 065 366 367 2024 12345 2147483648 .5 1.5 99.999
      March mar sept DEC Tuesday thurs am PM bc AD at on t j y mm today tomorrow yesterday now epoch infinity -infinity +infinity é foo
      Z UTC EST edt cest MSK ist ewt wib lmt mmt Japan Europe/Riga Etc/GMT+5 Europe/Nowhere utc+3 abc-3:30 EST5EDT +05 -0530 +05:30:15 +16 +5:60 -0 +1-2
      """
          .lines()
          .map(line -> List.of(line.split(" ")))
          .toList();

  private static final String MUTATION_CHARACTERS = " -/.:+,_0129Tt";

  private static ReferenceDatabase reference;

  @BeforeAll
  static void startReference() {
    reference = ReferenceDatabase.startEmpty(SharedFixtures.createDirectory("date-input"));
  }

  @AfterAll
  static void stopReference() {
    reference.close();
  }

  @ParameterizedTest
  @CsvSource({
    "UTC, MDY",
    "America/New_York, MDY",
    "Asia/Jakarta, MDY",
    "Europe/Dublin, MDY",
    "Europe/Berlin, DMY"
  })
  void readsRandomInputAsPostgresql(String zoneName, String order) throws SQLException {
    Random random = new Random(SEED + zoneName.hashCode());
    String[] texts =
        Stream.generate(() -> createText(random))
            .distinct()
            .limit(TEXT_COUNT)
            .toArray(String[]::new);
    List<String> differences = new ArrayList<>();
    try (Connection connection = reference.openConnection()) {
      connection.setAutoCommit(false);
      Sql.executeStatement(connection, "SET TimeZone = " + Sql.quoteLiteral(zoneName));
      Sql.executeStatement(connection, "SET DateStyle = ISO, " + order);
      long now =
          Long.parseLong(
              Queries.readValue(connection, "SELECT (extract(epoch FROM now()) * 1e6)::int8"));
      for (Type type : List.of(Type.DATE, Type.TIME, Type.TIMESTAMP, Type.TIMESTAMPTZ)) {
        String query =
            "SELECT t, coalesce((pg_input_error_info(t, '%1$s')).sql_error_code, t::%1$s::text) FROM unnest(?::text[]) t"
                .formatted(type);
        List<List<String>> rows = Queries.readRows(connection, query, (Object) texts);
        assertThat(rows)
            .filteredOn(row -> !row.getLast().matches("22..."))
            .hasSizeGreaterThan(TEXT_COUNT / 50);
        for (List<String> row : rows) {
          String actual =
              parseText(type, row.getFirst(), ZoneId.of(zoneName), order.equals("DMY"), now);
          if (!actual.equals(row.getLast())
              && !isDocumentedRefusal(actual)
              && !isWrappedYear(row, actual)) {
            differences.add(
                "'%s'::%s is %s, not %s".formatted(row.getFirst(), type, actual, row.getLast()));
          }
        }
      }
    }
    assertThat(String.join("\n", differences)).isEmpty();
  }

  private static boolean isDocumentedRefusal(String outcome) {
    return outcome.matches(
        "(a timestamp after the year|a time zone offset of more|time zone \"(dst|\\D+\\d.*\\D.*)\").* is not supported");
  }

  /** PostgreSQL's 32-bit arithmetic turns some years of eight or more digits into valid ones. */
  private static boolean isWrappedYear(List<String> row, String outcome) {
    return outcome.equals("22008")
        && !row.getLast().matches("22...")
        && row.getFirst().matches(".*(\\d{14}|\\d{8}\\D+\\d{3}).*");
  }

  private static String parseText(
      Type type, String text, ZoneId zone, boolean isDayFirst, long now) {
    try {
      return TextCodec.format(
          type, DateTimeParser.parse(type, text, zone, isDayFirst, () -> now), zone);
    } catch (SqlException error) {
      String code = error.getState().getCode();
      return code.equals("0A000") ? error.getMessage() : code;
    }
  }

  /** Mostly starts with a date and a time, so that much of the input is valid. */
  private static String createText(Random random) {
    StringBuilder text = new StringBuilder();
    boolean isOrdered = random.nextBoolean();
    for (int index = 0, count = 1 + random.nextInt(5); index < count; index++) {
      List<String> fragments =
          FRAGMENTS.get(isOrdered && index < 2 ? index : random.nextInt(FRAGMENTS.size()));
      text.append(index == 0 ? "" : " ").append(fragments.get(random.nextInt(fragments.size())));
    }
    while (random.nextInt(3) == 0 && !text.isEmpty()) {
      int position = random.nextInt(text.length());
      int choice = random.nextInt(MUTATION_CHARACTERS.length());
      text.replace(
          position,
          position + random.nextInt(2),
          MUTATION_CHARACTERS.substring(choice, choice + random.nextInt(2)));
    }
    return text.toString();
  }
}
