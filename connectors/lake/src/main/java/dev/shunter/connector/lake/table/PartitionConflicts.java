package dev.shunter.connector.lake.table;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds {@code name=value} directories with different names that may hold the same rows. */
public final class PartitionConflicts {
  /** Two directories, each with a trailing slash. */
  record Copy(String path, String originalPath) {}

  private static final Pattern INTEGER = Pattern.compile("0*(\\d+)(\\.0+)?");

  /** A year and a month, an optional day, and an optional time that is midnight. */
  private static final Pattern DATE =
      Pattern.compile(
          "((?:19|20)\\d\\d)[-_./](\\d\\d?)(?:[-_./](\\d\\d?))?(?:[ T]00:00[:.0]*(?:Z|\\+[:0]+)?)?");

  /** The start of a suffix. Only a writer escapes a character, so {@code %} starts none. */
  private static final Pattern SUFFIX_START = Pattern.compile("[^\\p{L}\\d%]");

  /** A value that starts with a year, followed by a slash and any suffix but a fraction. */
  private static final Pattern DATE_WITH_SUFFIX =
      Pattern.compile("(19|20)\\d\\d(\\d\\d){0,2}(-\\d\\d?){0,2}/(?!\\.\\d).+");

  /** A number, followed by a slash and a suffix that has a word, a space or a parenthesis. */
  private static final Pattern NUMBER_WITH_SUFFIX = Pattern.compile("\\d+/.*(\\p{L}{2}|[ (]).*");

  private PartitionConflicts() {}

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
   *
   * @param directory that of the table
   * @param contentTest tests whether two files of one size have equal content
   */
  static @Nullable Copy findCopy(
      String directory, Collection<DataFile> files, BiPredicate<DataFile, DataFile> contentTest) {
    Map<String, Map<String, DataFile>> filesByPartition = new HashMap<>();
    for (DataFile file : files) {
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
    List<String> paths = filesByPartition.keySet().stream().sorted().toList();
    ListMultimap<String, String> pathsByLowerCase =
        Multimaps.index(paths, path -> path.toLowerCase(Locale.ROOT));
    for (String path : paths) {
      int valueStart = path.indexOf('=', path.lastIndexOf('/', path.length() - 2)) + 1;
      List<String> originalPaths =
          new ArrayList<>(pathsByLowerCase.get(path.toLowerCase(Locale.ROOT)));
      originalPaths.removeIf(other -> other.compareTo(path) <= 0);
      for (Matcher suffix = SUFFIX_START.matcher(path).region(valueStart, path.length() - 1);
          suffix.find(); ) {
        String originalPath = path.substring(0, suffix.start()) + "/";
        if (filesByPartition.containsKey(originalPath)) {
          String text =
              originalPath.substring(valueStart)
                  + path.substring(suffix.start(), path.length() - 1);
          if (DATE_WITH_SUFFIX.matcher(text).matches()
              || NUMBER_WITH_SUFFIX.matcher(text).matches()) {
            return new Copy(path, originalPath);
          }
          originalPaths.add(originalPath);
        }
      }
      for (String originalPath : originalPaths) {
        if (hasEqualFile(
            filesByPartition.getOrDefault(path, Map.of()),
            filesByPartition.getOrDefault(originalPath, Map.of()),
            contentTest)) {
          return new Copy(path, originalPath);
        }
      }
    }
    return null;
  }

  /** Takes the files of two partitions, by their relative paths. */
  private static boolean hasEqualFile(
      Map<String, DataFile> files,
      Map<String, DataFile> otherFiles,
      BiPredicate<DataFile, DataFile> contentTest) {
    return files.entrySet().stream()
        .anyMatch(
            entry ->
                otherFiles.get(entry.getKey()) instanceof DataFile other
                    && other.object().size() == entry.getValue().object().size()
                    && contentTest.test(entry.getValue(), other));
  }
}
