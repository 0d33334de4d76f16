package dev.shunter.connector.lake.table;

import dev.shunter.connector.lake.store.StoredObject;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Applies the backend's {@code exclude} to the table name that a file could have. Thread-safe. */
final class FileExclusions {
  /** Names that writers give to the content of a directory, and that identify no dataset. */
  private static final Pattern GENERIC_NAME =
      Pattern.compile(
          "(?i)(data|dataset|part|file|table|rows|output|export|result|snapshot|current|latest|all|full)s?");

  private final LakeLayout layout;
  private final Set<String> separateTablePaths = ConcurrentHashMap.newKeySet();

  /** Tests a table name against {@code exclude}, as the last discovery received it. */
  private volatile Predicate<String> test = _ -> false;

  FileExclusions(LakeLayout layout) {
    this.layout = layout;
  }

  void setTest(Predicate<String> newTest) {
    test = newTest;
  }

  /** Records that {@code file} has been a table of its own. */
  void recordSeparateTable(StoredObject file) {
    separateTablePaths.add(file.path());
  }

  /**
   * Tests a file in the directory {@code prefix}. A wildcard such as {@code orders_*} does not
   * refer to {@code orders/data.parquet}, unless that file has been a table.
   */
  boolean isExcluded(StoredObject file, String prefix) {
    String tableName = layout.getTableName(file.path());
    if (!test.test(tableName)) {
      return false;
    }
    String baseName = DataPaths.removeExtension(file.getFileName());
    boolean isGeneric =
        GENERIC_NAME.matcher(baseName).matches() || ("/" + prefix).endsWith("/" + baseName + "/");
    // No table name has a slash, so only a wildcard matches one.
    boolean isWildcardMatch = test.test(tableName + "/") || test.test("/" + tableName);
    return !isGeneric || !isWildcardMatch || separateTablePaths.contains(file.path());
  }
}
