package dev.shunter.connector.lake.table;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import com.google.common.base.Suppliers;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.primitives.Doubles;
import dev.shunter.connector.lake.table.FileSummaries.Summary;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.type.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds {@code name=value} directories with different names that may hold the same rows. */
public final class PartitionConflicts {
  /** Two directories, each with a trailing slash. */
  record Copy(String path, String originalPath) {
    /** Matches the original's value, a slash, and the suffix that {@code path} adds to it. */
    private boolean matches(Pattern pattern) {
      return pattern
          .matcher(
              originalPath.substring(findValueStart(originalPath))
                  + path.substring(originalPath.length() - 1, path.length() - 1))
          .matches();
    }
  }

  private static final Pattern INTEGER = Pattern.compile("0*(\\d+)(\\.0+)?");

  /** A year and a month, an optional day, and an optional time that is midnight. */
  private static final Pattern DATE =
      Pattern.compile(
          "((?:19|20)\\d\\d)[-_./](0?[1-9]|1[0-2])(?:[-_./](\\d\\d?))?(?:[ T]00:00[:.0]*(?:Z|\\+[:0]+)?)?");

  /** The start of a suffix. Only a writer escapes a character, so {@code %} starts none. */
  private static final Pattern SUFFIX_START = Pattern.compile("[^\\p{L}\\d%]");

  /** A value that starts with a year, followed by a slash and any suffix but a fraction. */
  private static final Pattern DATE_WITH_SUFFIX =
      Pattern.compile("(19|20)\\d\\d(\\d\\d){0,2}(-\\d\\d?){0,2}/(?!\\.\\d).+");

  /** A number, followed by a slash and a suffix that has a word, a space or a parenthesis. */
  private static final Pattern NUMBER_WITH_SUFFIX = Pattern.compile("\\d+/.*(\\p{L}{2}|[ (]).*");

  private final String directory;
  private final Map<DataFile, Summary> summaries;
  private final BiPredicate<DataFile, DataFile> contentTest;

  /** By the path of each partition at any depth, its files by their relative paths. */
  private final Supplier<Map<String, Map<String, DataFile>>> partitionIndex =
      Suppliers.memoize(this::indexPartitions);

  /**
   * Takes the files of the table in {@code directory}.
   *
   * @param contentTest tests whether two files of one size have equal content
   */
  PartitionConflicts(
      String directory,
      Map<DataFile, Summary> summaries,
      BiPredicate<DataFile, DataFile> contentTest) {
    this.directory = directory;
    this.summaries = summaries;
    this.contentTest = contentTest;
  }

  /** Tests whether two of {@code directories} spell the values of one partition differently. */
  public static boolean hasTwoSpellings(List<DataFile> directories) {
    return directories.size() > 1
        && directories.stream().map(PartitionConflicts::normalizeValues).distinct().count()
            < directories.stream().map(DataFile::partitionValues).distinct().count();
  }

  /** Returns the partition values of {@code file}, with one spelling for each number and date. */
  static Map<String, String> normalizeValues(DataFile file) {
    return Map.copyOf(
        Maps.transformValues(file.partitionValues(), PartitionConflicts::normalizeValue));
  }

  private static String normalizeValue(String value) {
    Matcher integer = INTEGER.matcher(value);
    if (integer.matches()) {
      return integer.group(1);
    }
    Matcher date = DATE.matcher(value);
    if (date.matches()) {
      return date.group(1)
          + NameParts.padNumber(date.group(2))
          + NameParts.padNumber(date.group(3));
    }
    return FileStems.CALENDAR_WORD.matcher(value).matches()
        ? NameParts.formatCalendarWord(value)
        : value;
  }

  /**
   * Returns a partition whose name is that of another with a suffix or in another case, or null.
   * Any text can be a value, so unless the other is a number or a date, both must also have an
   * equal file.
   */
  @Nullable Copy findCopy() {
    List<String> paths = partitionIndex.get().keySet().stream().sorted().toList();
    ListMultimap<String, String> pathsByLowerCase =
        Multimaps.index(paths, path -> path.toLowerCase(Locale.ROOT));
    for (String path : paths) {
      List<Copy> candidates = new ArrayList<>();
      for (String other : pathsByLowerCase.get(path.toLowerCase(Locale.ROOT))) {
        if (other.compareTo(path) > 0) {
          candidates.add(new Copy(path, other));
        }
      }
      for (Copy copy : listExtensions(path)) {
        if ((copy.matches(DATE_WITH_SUFFIX) || copy.matches(NUMBER_WITH_SUFFIX))
            && !storesValues(path, copy.originalPath())) {
          return copy;
        }
        candidates.add(copy);
      }
      for (Copy copy : candidates) {
        if (hasEqualFile(copy.path(), copy.originalPath())) {
          return copy;
        }
      }
    }
    return null;
  }

  /** Pairs {@code path} with each partition whose name it extends by a suffix. */
  private List<Copy> listExtensions(String path) {
    return SUFFIX_START
        .matcher(path)
        .region(findValueStart(path), path.length() - 1)
        .results()
        .map(suffix -> new Copy(path, path.substring(0, suffix.start()) + "/"))
        .filter(copy -> partitionIndex.get().containsKey(copy.originalPath()))
        .toList();
  }

  /** Tests whether two spellings of a partition are evidently values, as 01 and 1 can be. */
  boolean areSeparateValues(DataFile file, DataFile other) {
    String path = file.object().path();
    String otherPath = other.object().path();
    int start = Strings.commonPrefix(path, otherPath).lastIndexOf('/') + 1;
    return areSeparateValues(
        path.substring(0, path.indexOf('/', start) + 1),
        otherPath.substring(0, otherPath.indexOf('/', start) + 1));
  }

  private boolean areSeparateValues(String path, String otherPath) {
    return partitionIndex.get().containsKey(path)
        && partitionIndex.get().containsKey(otherPath)
        && parseColumnName(path).equals(parseColumnName(otherPath))
        && (storesValues(path, otherPath)
            || storesDifferentDoubles(path, otherPath)
            // One write, whose files share an id, puts each row into one partition.
            || (!Collections.disjoint(collectIds(path), collectIds(otherPath))
                && !hasEqualFile(path, otherPath)));
  }

  /** Tests whether each file of two partitions stores its directory's value as text. */
  boolean storesValues(String path, String otherPath) {
    return Stream.of(path, otherPath)
        .allMatch(
            partition ->
                storesColumn(partition, Type.TEXT)
                    && streamSummaries(partition)
                        .noneMatch(
                            summary ->
                                summary.independentNames().contains(parseColumnName(partition))));
  }

  /** Tests for numbers such as 2025.1 and 2025.01, which also spell one month. */
  private boolean storesDifferentDoubles(String path, String otherPath) {
    return storesColumn(path, Type.DOUBLE)
        && storesColumn(otherPath, Type.DOUBLE)
        && Doubles.tryParse(parseValue(path)) instanceof Double value
        && Doubles.tryParse(parseValue(otherPath)) instanceof Double otherValue
        && !value.equals(otherValue);
  }

  private boolean storesColumn(String path, Type type) {
    TableColumn column = new TableColumn(parseColumnName(path), type, true);
    return partitionIndex.get().containsKey(path)
        && streamSummaries(path).allMatch(summary -> summary.columns().contains(column));
  }

  private Stream<Summary> streamSummaries(String path) {
    return getFiles(path).values().stream().map(file -> requireNonNull(summaries.get(file)));
  }

  private Set<String> collectIds(String path) {
    return getFiles(path).values().stream()
        .flatMap(file -> FileStems.UUID_TEXT.matcher(file.object().getFileName()).results())
        .map(MatchResult::group)
        .collect(Collectors.toSet());
  }

  private boolean hasEqualFile(String path, String otherPath) {
    Map<String, DataFile> otherFiles = getFiles(otherPath);
    return getFiles(path).entrySet().stream()
        .anyMatch(
            entry ->
                otherFiles.get(entry.getKey()) instanceof DataFile other
                    && other.object().size() == entry.getValue().object().size()
                    && contentTest.test(entry.getValue(), other));
  }

  private Map<String, DataFile> getFiles(String path) {
    return requireNonNull(partitionIndex.get().get(path));
  }

  private Map<String, Map<String, DataFile>> indexPartitions() {
    Map<String, Map<String, DataFile>> filesByPartition = new HashMap<>();
    for (DataFile file : summaries.keySet()) {
      String path = file.object().path();
      int end = directory.length();
      for (String name : DataPaths.splitDirectories(path.substring(end))) {
        end += name.length() + 1;
        if (DataPaths.isPartition(name)) {
          filesByPartition
              .computeIfAbsent(path.substring(0, end), _ -> new HashMap<>())
              .put(path.substring(end), file);
        }
      }
    }
    return filesByPartition;
  }

  private static String parseValue(String path) {
    return DataFile.decodeEscapes(path.substring(findValueStart(path), path.length() - 1));
  }

  private static String parseColumnName(String path) {
    return DataFile.decodeEscapes(path.substring(findNameStart(path), findValueStart(path) - 1));
  }

  private static int findNameStart(String path) {
    return path.lastIndexOf('/', path.length() - 2) + 1;
  }

  private static int findValueStart(String path) {
    return path.indexOf('=', findNameStart(path)) + 1;
  }
}
