package dev.shunter.connector.lake.table;

import com.fasterxml.jackson.databind.node.TextNode;
import dev.shunter.connector.lake.store.StoredObject;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Builds the value of {@code tables} that an error proposes. Its text is YAML on one line. */
final class Declarations {
  private static final int MAXIMUM_ENTRY_COUNT = 50;

  private final Map<String, String> entriesByName = new LinkedHashMap<>();

  /** Returns a table name for {@code path} that needs no quotes in SQL, except for its case. */
  static String createName(String path) {
    return DataPaths.removeExtension(path.replaceFirst("/$", "")).replaceAll("[^\\p{L}\\d]+", "_");
  }

  /** Declares a directory or a file. */
  Declarations addPath(String name, String path) {
    return addEntry(name, "{path: %s}".formatted(quotePath(path)));
  }

  /** Declares {@code file} as a table that is named after its path. */
  Declarations addFile(StoredObject file) {
    return addPath(createName(file.path()), file.path());
  }

  /** Declares that the files at {@code path} belong to no table format. */
  Declarations addPlainParquet(String name, String path) {
    return addEntry(name, "{path: %s, format: parquet}".formatted(quotePath(path)));
  }

  /**
   * Declares the {@code files} under {@code directory} by patterns that match no other of {@code
   * allFiles}, unless it has the same name.
   */
  Declarations addFiles(
      String name,
      String directory,
      Collection<StoredObject> files,
      Collection<StoredObject> allFiles) {
    Set<String> names = files.stream().map(StoredObject::getFileName).collect(Collectors.toSet());
    Set<String> patterns = new TreeSet<>();
    names.stream()
        .collect(Collectors.groupingBy(FilePatterns::generalizeName))
        .forEach(
            (pattern, matchingNames) -> {
              if (matchesOtherName(pattern, names, allFiles)) {
                matchingNames.stream().map(FilePatterns::quoteText).forEach(patterns::add);
              } else {
                patterns.add(pattern);
              }
            });
    return addPatterns(name, directory, patterns);
  }

  Declarations addPatterns(String name, String directory, Collection<String> patterns) {
    return addEntry(
        name,
        "{path: %s, files: %s}"
            .formatted(quotePath(directory), patterns.stream().map(TextNode::valueOf).toList()));
  }

  /** Returns the end of an error message about files that can be one table or several. */
  static String describeChoice(Declarations joined, Declarations separated) {
    return "to read them as one table, declare %s; to separate them, declare %s"
        .formatted(joined, separated);
  }

  /** Omits the first entries of a long declaration, since names with dates end with the newest. */
  @Override
  public String toString() {
    int omittedCount = Math.max(0, entriesByName.size() - MAXIMUM_ENTRY_COUNT);
    return entriesByName.entrySet().stream()
            .skip(omittedCount)
            .map(entry -> TextNode.valueOf(entry.getKey()) + ": " + entry.getValue())
            .collect(Collectors.joining(", ", "tables: {", "}"))
        + (omittedCount == 0 ? "" : " # and %d more like these".formatted(omittedCount));
  }

  private Declarations addEntry(String name, String entry) {
    String freeName = name;
    for (int number = 2; entriesByName.containsKey(freeName); number++) {
      freeName = name + "_" + number;
    }
    // The configuration expands ${...} in values, but not in keys.
    entriesByName.put(freeName, entry.replace("${", "$${"));
    return this;
  }

  private static boolean matchesOtherName(
      String pattern, Set<String> names, Collection<StoredObject> allFiles) {
    if (names.contains(pattern)) {
      return false;
    }
    Pattern compiled = FilePatterns.compilePatterns(List.of(pattern));
    return allFiles.stream()
        .map(StoredObject::getFileName)
        .anyMatch(name -> compiled.matcher(name).matches() && !names.contains(name));
  }

  private static TextNode quotePath(String path) {
    return TextNode.valueOf(path.isEmpty() ? "." : path);
  }
}
