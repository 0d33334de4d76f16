package dev.shunter.connector.lake.table;

import dev.shunter.connector.lake.store.StoredObject;
import dev.shunter.core.connector.FactRecordingConnector.Facts;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Applies the backend's {@code exclude} to the table name that a file could have. Thread-safe. */
final class FileExclusions {
  /** Names that writers give to the content of a directory, and that identify no dataset. */
  private static final Pattern GENERIC_NAME =
      Pattern.compile(
          "(?i)(data|dataset|part|file|table|rows|output|export|result|snapshot|current|latest|all|full|compacted|load|run|run-part)s?");

  private static final Pattern WORDS = Pattern.compile("[\\p{L}_ -]{3,}");
  private static final String SEPARATE_TABLE_ATTRIBUTE = "separate table";

  private final LakeLayout layout;
  private final Set<String> separateTablePaths = ConcurrentHashMap.newKeySet();
  private volatile @Nullable Facts facts;

  /** Tests a table name against {@code exclude}, as the last discovery received it. */
  private volatile Predicate<String> test = _ -> false;

  FileExclusions(LakeLayout layout) {
    this.layout = layout;
  }

  void setTest(Predicate<String> newTest) {
    test = newTest;
  }

  void setFacts(Facts newFacts) {
    facts = newFacts;
  }

  /** Records that {@code file}, in the directory {@code prefix}, has been a table of its own. */
  void recordSeparateTable(StoredObject file, String prefix) {
    separateTablePaths.add(file.path());
    if (facts instanceof Facts stored && isAmbiguousMatch(file, prefix)) {
      stored.offerFact(file.path(), SEPARATE_TABLE_ATTRIBUTE);
    }
  }

  /**
   * Tests a file in the directory {@code prefix}. A wildcard such as {@code orders_*} does not
   * refer to {@code orders/data.parquet}, unless that file has been a table.
   */
  boolean isExcluded(StoredObject file, String prefix) {
    if (hasExcludedUnionBranch(file)) {
      return true;
    }
    if (!isAmbiguousMatch(file, prefix)) {
      return (!FileStems.computeStem(file.path()).isEmpty()
              && test.test(layout.getStemTableName(prefix, file)))
          || hasExcludedLabel(file, prefix)
          || hasExcludedFileName(file, prefix);
    }
    return separateTablePaths.contains(file.path())
        || (facts instanceof Facts stored
            && stored.containsFact(file.path(), SEPARATE_TABLE_ATTRIBUTE));
  }

  /**
   * Tests whether the table at {@code prefix}, which holds {@code file}, or the file is excluded.
   */
  boolean isExcludedFromOwner(StoredObject file, String prefix) {
    return test.test(layout.getTableName(prefix)) || isExcluded(file, prefix);
  }

  /** Tests a name with the words that its stem omits, such as {@code hr_pay_by_day}. */
  private boolean hasExcludedLabel(StoredObject file, String prefix) {
    String labelledStem = FileStems.computeLabelledStem(file.path());
    String stem = FileStems.computeStem(file.path());
    if (labelledStem.equals(stem)
        || FileStems.hasStem(prefix, DataFile.parsePath(file, prefix), "")) {
      return false;
    }
    return test.test(layout.getTableName(DataPaths.createStemPrefix(prefix, labelledStem)));
  }

  /** Up to release c60665fa, such a directory was a table, as in {@code t_HIVE_UNION_SUBDIR_1}. */
  private boolean hasExcludedUnionBranch(StoredObject file) {
    List<String> directories = DataPaths.splitDirectories(file.path());
    return !directories.isEmpty()
        && DataPaths.isUnionBranch(directories.getLast())
        && directories.stream().noneMatch(DataPaths::isPartition)
        && test.test(String.join("_", directories));
  }

  /** Release 38670cd3 named such a file's table after its whole name, as in {@code hr_pay_may}. */
  private boolean hasExcludedFileName(StoredObject file, String prefix) {
    return WORDS
            .matcher(DataPaths.removeExtension(file.path().substring(prefix.length())))
            .matches()
        && test.test(layout.getTableName(file.path()));
  }

  /** Tests whether a wildcard matches the table name of a file with a generic name. */
  private boolean isAmbiguousMatch(StoredObject file, String prefix) {
    String tableName = layout.getStemTableName(prefix, file);
    String baseName = FileStems.computeStem(file.path());
    // No table name has a slash, so only a wildcard matches one.
    return test.test(tableName)
        && (test.test(tableName + "/") || test.test("/" + tableName))
        && (GENERIC_NAME.matcher(baseName).matches()
            || ("/" + prefix).endsWith("/" + baseName + "/"));
  }
}
