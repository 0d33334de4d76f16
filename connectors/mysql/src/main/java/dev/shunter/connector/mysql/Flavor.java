package dev.shunter.connector.mysql;

import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The two products that speak MySQL's protocol and dialect. */
enum Flavor {
  MYSQL("MySQL", "8.0.33", "SET optimizer_switch = 'derived_condition_pushdown=off'"),

  /**
   * The subquery cache compares its keys in their collation, and so returns the result of 'a' for
   * 'A'. The other switches move conditions, which Shunter has placed already. A session's {@code
   * system_versioning_asof = DEFAULT} selects the current rows, whatever the global value.
   */
  MARIADB(
      "MariaDB",
      "10.11",
      """
      SET max_error_count = 64, system_versioning_asof = DEFAULT, \
      query_cache_type = OFF, in_predicate_conversion_threshold = 0, optimizer_switch = \
      'subquery_cache=off,split_materialized=off,condition_pushdown_for_derived=off,\
      condition_pushdown_for_subquery=off'\
      """);

  private final String productName;
  private final String minimumVersion;
  private final String settings;

  Flavor(String productName, String minimumVersion, String settings) {
    this.productName = productName;
    this.minimumVersion = minimumVersion;
    this.settings = settings;
  }

  /** Returns the product that the server named at the login. */
  static Flavor getFrom(Connection connection) throws SQLException {
    return connection.getMetaData().getDatabaseProductName().equals(MARIADB.productName)
        ? MARIADB
        : MYSQL;
  }

  String getSettings() {
    return settings;
  }

  String formatStatementTimeout(long millis) {
    return this == MARIADB
        ? "max_statement_time = " + BigDecimal.valueOf(millis, 3)
        : "max_execution_time = " + millis;
  }

  /** Converts a value of {@code current_role()}, which only MySQL quotes, for {@code SET ROLE}. */
  String formatRoles(@Nullable String currentRoles) {
    if (currentRoles == null) {
      return "NONE";
    }
    return this == MARIADB ? Literals.quoteIdentifier(currentRoles) : currentRoles;
  }

  /** Throws unless {@code version}, such as {@code 10.11.6-MariaDB}, is supported. */
  void checkVersion(String version) throws SQLException {
    String number = version.replaceFirst("[^0-9.].*", "");
    if (Arrays.compare(parseVersion(number), parseVersion(minimumVersion)) < 0) {
      throw new SQLFeatureNotSupportedException(
          "%s %s or later is required, not %s".formatted(productName, minimumVersion, number));
    }
  }

  private static int[] parseVersion(String number) {
    return Arrays.stream(number.split("\\.", -1))
        .filter(part -> !part.isEmpty())
        .mapToInt(Integer::parseInt)
        .toArray();
  }
}
