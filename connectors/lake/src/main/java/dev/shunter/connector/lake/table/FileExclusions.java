package dev.shunter.connector.lake.table;

import dev.shunter.connector.lake.store.StoredObject;
import dev.shunter.core.connector.FactRecordingConnector.Facts;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Applies the backend's {@code exclude} to the table names that the files of an undeclared
 * directory could have, such as {@code hr_pay} for {@code hr/pay_2025.parquet}. Thread-safe.
 */
final class FileExclusions {
  private static final Pattern WORD = Pattern.compile("\\p{L}[\\p{L}\\d]*");
  private static final Pattern LEADING_WORD_END = Pattern.compile("\\P{L}.*");
  private static final String SEPARATE_TABLE_ATTRIBUTE = "separate table";

  private volatile @Nullable Facts facts;

  /** Tests a table name against {@code exclude}, as the last discovery received it. */
  private volatile Predicate<String> test = _ -> false;

  void setTest(Predicate<String> newTest) {
    test = newTest;
  }

  void setFacts(Facts newFacts) {
    facts = newFacts;
  }

  boolean isExcluded(StoredObject file, String directory) {
    String prefix = directory.replace('/', '_');
    String fileName = file.getFileName();
    if (GeneratedNames.isFileName(fileName)) {
      String word = LEADING_WORD_END.matcher(fileName).replaceFirst("");
      String subdirectory =
          String.join("_", DataPaths.splitDirectories(file.path().substring(directory.length())));
      return (!word.isEmpty() && isGeneratedNameExcluded(prefix + word, file))
          || (GeneratedNames.isDirectoryName(subdirectory) && test.test(prefix + subdirectory));
    }
    Set<String> names = new HashSet<>();
    addPhrases(FileName.parseName(fileName).base(), names);
    addPhrases(TableSplit.removeNumbers(fileName), names);
    return names.stream().anyMatch(name -> test.test(prefix + name));
  }

  /**
   * A wildcard such as {@code orders_*} does not refer to {@code orders/part-0.parquet}, unless an
   * earlier release has recorded that file as a table.
   */
  private boolean isGeneratedNameExcluded(String tableName, StoredObject file) {
    // No table name has a slash, so only a wildcard matches one.
    return test.test(tableName)
        && (!(test.test(tableName + "/") || test.test("/" + tableName))
            || (facts instanceof Facts stored
                && stored.containsFact(file.path(), SEPARATE_TABLE_ATTRIBUTE)));
  }

  /** Adds each sequence of consecutive words of {@code text}. */
  private static void addPhrases(String text, Set<String> phrases) {
    List<MatchResult> words = WORD.matcher(text).results().toList();
    for (int first = 0; first < words.size(); first++) {
      for (MatchResult last : words.subList(first, words.size())) {
        phrases.add(text.substring(words.get(first).start(), last.end()));
      }
    }
  }
}
