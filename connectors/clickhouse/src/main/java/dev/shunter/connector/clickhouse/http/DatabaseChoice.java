package dev.shunter.connector.clickhouse.http;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/**
 * Chooses the current database of a statement. It is the backend's, unless the statement names a
 * relation that needs the user's default database. Thread-safe.
 */
public final class DatabaseChoice {
  /** The first alternative skips string literals. */
  private static final Pattern QUOTED_NAME =
      Pattern.compile(
          "'(?:[^'\\\\]|\\\\.)*+'|%1$s(?:\\.%1$s)?".formatted("`(?:[^`\\\\]|\\\\.)*+`"),
          Pattern.DOTALL);

  private final Set<String> sqlNames = ConcurrentHashMap.newKeySet();

  /**
   * @param sqlName the quoted and qualified name
   */
  public void setRelation(String sqlName, boolean needsDefaultDatabase) {
    if (needsDefaultDatabase) {
      sqlNames.add(sqlName);
    } else {
      sqlNames.remove(sqlName);
    }
  }

  public boolean needsDefaultDatabase(String statement) {
    return !sqlNames.isEmpty()
        && QUOTED_NAME
            .matcher(statement)
            .results()
            .anyMatch(name -> sqlNames.contains(name.group()));
  }
}
