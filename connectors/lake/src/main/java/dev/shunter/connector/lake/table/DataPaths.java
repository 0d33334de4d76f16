package dev.shunter.connector.lake.table;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import dev.shunter.connector.lake.store.ObjectStore;
import dev.shunter.connector.lake.store.StoredObject;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What writers' conventions say about the names of files and directories. */
public final class DataPaths {
  static final String CODEC_NAMES =
      "gz|gzip|snappy|sz|zst|zstd|lz4|lz4raw|lz4hadoop|lzo|br|brotli|bz2";
  static final String EXTENSION_NAMES = "parquet|parq|pq|pqt";

  static final String TEMPORARY_SUFFIXES = "tmp|temp|partial|inprogress|_COPYING_";

  /** Separates the directory from the declared patterns in the prefix of a table. */
  private static final String PATTERN_SEPARATOR = "**/";

  /** The compiled patterns of each declared prefix that has some. */
  private static final Map<String, Pattern> FILE_PATTERNS = new ConcurrentHashMap<>();

  private static final String CODEC = "(\\.(" + CODEC_NAMES + "))?";
  private static final Pattern EXTENSION =
      Pattern.compile("(?i)\\.(" + EXTENSION_NAMES + ")" + CODEC + "$");
  private static final List<String> HIDDEN_SUFFIXES =
      Splitter.on('|').splitToStream("crc|" + TEMPORARY_SUFFIXES).map("."::concat).toList();

  /**
   * A partition's text can end in such a suffix, as in {@code sensor=cpu.temp}, but no date can.
   */
  private static final Pattern TEMPORARY_DIRECTORY =
      Pattern.compile("(?<![^/])([^/=]*|[^/=]+=\\d[-\\d]*)\\.(" + TEMPORARY_SUFFIXES + ")/");

  /**
   * What DuckDB and download tools add to the name of a file while they write its successor. The
   * AWS tools add random hexadecimal digits in both cases, which no date, number or hash has.
   */
  private static final Pattern REPLACEMENT_AFFIX =
      Pattern.compile(
          "(?<![^/])tmp_(?=[^/]+$)|(?<=\\.parquet)\\.((?=.*[a-f])(?=.*[A-F])\\p{XDigit}{8}|part|filepart|crdownload)$");

  private static final Pattern DATA_NAME =
      Pattern.compile("part-\\d.*|.*\\.(orc|avro)|(?![A-Z]+$)[^.]*");
  private static final Pattern TEXT_NAME =
      Pattern.compile(
          "(?i).*\\.(csv|tsv|jsonl?|ndjson|txt|md|log|xml|ya?ml|html|pdf|png|jpe?g)" + CODEC);

  /** Documents, programs, checksums and writers' own metadata. Any other file may hold rows. */
  private static final Pattern AUXILIARY_NAME =
      Pattern.compile(
          "[A-Z]+|(?i)readme.*|.*\\.(md|html|pdf|png|jpe?g|log|sql|py|sh|ipynb|ya?ml|md5|sha\\d+|avsc|manifest|metadata)");

  /** A number, a date or a generated id, which names no table. */
  private static final Pattern ANONYMOUS_DIRECTORY =
      Pattern.compile("\\d[\\d_.:TZ -]*|[\\p{XDigit}-]{16,}");

  private DataPaths() {}

  /** Tests whether a path, relative to a table or a location, is a marker or uncommitted output. */
  public static boolean isHidden(String relativePath) {
    // Each listing tests every file, and a regular expression costs more than the system calls.
    for (String name : relativePath.split("/", -1)) {
      if (name.startsWith(".")
          || (name.startsWith("_") && name.indexOf('=') < 0)
          || name.equals("lost+found")) {
        return true;
      }
    }
    for (String suffix : HIDDEN_SUFFIXES) {
      if (relativePath.endsWith(suffix)) {
        return true;
      }
    }
    return findTemporaryDirectory(relativePath) != null;
  }

  /** Returns the outermost directory of {@code path} that has a temporary name, or null. */
  static @Nullable String findTemporaryDirectory(String path) {
    int lastSlashIndex = path.lastIndexOf('/');
    if (path.lastIndexOf('.', lastSlashIndex) < 0) {
      return null;
    }
    Matcher directory = TEMPORARY_DIRECTORY.matcher(path);
    return directory.find() ? path.substring(0, directory.end()) : null;
  }

  /** Omits the files that are about to be renamed over another of {@code objects}. */
  public static List<StoredObject> removePendingReplacements(List<StoredObject> objects) {
    if (objects.stream()
        .map(StoredObject::path)
        .noneMatch(path -> path.contains("tmp_") || path.contains(".parquet."))) {
      // No path has a REPLACEMENT_AFFIX, whose search would double the time of a listing.
      return objects;
    }
    Set<String> paths = objects.stream().map(StoredObject::path).collect(Collectors.toSet());
    return objects.stream()
        .filter(
            object -> {
              Matcher matcher = REPLACEMENT_AFFIX.matcher(object.path());
              return !matcher.find() || !paths.contains(matcher.replaceFirst(""));
            })
        .toList();
  }

  /** Tests whether a prefix denotes a directory, as opposed to one file or patterns. */
  public static boolean isDirectory(String prefix) {
    return prefix.isEmpty() || prefix.endsWith("/");
  }

  /** Returns the prefix of a table that is declared with {@code path} and {@code files}. */
  public static String createPatternPrefix(String path, List<String> files) {
    return "%s%s(%s)"
        .formatted(path.isEmpty() ? "" : path + "/", PATTERN_SEPARATOR, String.join("|", files));
  }

  /** Tests whether {@code prefix} is a result of {@link #createPatternPrefix}. */
  static boolean hasPatterns(String prefix) {
    return prefix.endsWith(")") && prefix.contains(PATTERN_SEPARATOR + "(");
  }

  /** Returns the path with which all the paths of the table at {@code prefix} start. */
  public static String removePatterns(String prefix) {
    return hasPatterns(prefix)
        ? prefix.substring(0, prefix.lastIndexOf(PATTERN_SEPARATOR))
        : prefix;
  }

  /** Tests whether {@code path} is a file of the table at {@code prefix}, or can affect it. */
  static boolean isCovered(String path, String prefix) {
    return isSelected(path, prefix)
        || (hasPatterns(prefix)
            && path.startsWith(removePatterns(prefix))
            && isShared(path.substring(removePatterns(prefix).length())));
  }

  /** Tests whether the declaration of {@code prefix} selects {@code path}. */
  static boolean isSelected(String path, String prefix) {
    if (!hasPatterns(prefix)) {
      return isDirectory(prefix) ? path.startsWith(prefix) : path.equals(prefix);
    }
    String directory = removePatterns(prefix);
    return path.startsWith(directory)
        && !isShared(path.substring(directory.length()))
        && FILE_PATTERNS
            .computeIfAbsent(
                prefix.substring(
                    directory.length() + PATTERN_SEPARATOR.length() + 1, prefix.length() - 1),
                patterns -> FilePatterns.compilePatterns(Splitter.on('|').splitToList(patterns)))
            .matcher(path.substring(path.lastIndexOf('/') + 1))
            .matches();
  }

  /** Tests for a marker or a directory, which concerns all tables of the directory above it. */
  private static boolean isShared(String path) {
    return isDirectory(path) || isHidden(path) || TableFormat.findRoot(path) != null;
  }

  /** Lists the objects that {@code prefix} covers. */
  static List<StoredObject> listCoveredObjects(ObjectStore store, String prefix) {
    return store.listObjects(removePatterns(prefix), true).stream()
        .filter(object -> isCovered(object.path(), prefix))
        .toList();
  }

  /**
   * Lists the objects that {@code prefix} covers, and for patterns the paths of the directory's
   * other files. Those have no version, so that a write to one does not change the listing.
   */
  public static List<StoredObject> listRelevantObjects(
      ObjectStore store, String prefix, boolean isRecursive) {
    List<StoredObject> objects = new ArrayList<>();
    for (StoredObject object : store.listObjects(removePatterns(prefix), isRecursive)) {
      if (isCovered(object.path(), prefix)) {
        objects.add(object);
      } else if (!removePatterns(prefix).equals(prefix) && !hasTextName(object)) {
        objects.add(new StoredObject(object.path(), 0, "", 0));
      }
    }
    return objects;
  }

  /**
   * Tests whether {@code object} has content, or is an empty file that should have some. Hive
   * writes empty files without an extension for buckets without rows.
   */
  static boolean isFileCandidate(StoredObject object) {
    return object.size() != 0 || hasParquetExtension(object);
  }

  /** Tests for the empty object by which some S3 clients represent a directory of that name. */
  static boolean isDirectoryMarker(StoredObject object, Collection<StoredObject> objects) {
    String directory = object.path() + "/";
    return object.size() == 0
        && objects.stream().anyMatch(other -> other.path().startsWith(directory));
  }

  static boolean hasParquetExtension(StoredObject object) {
    return EXTENSION.matcher(object.path()).find();
  }

  /** Tests whether a file holds rows even if it is not Parquet, so that it must not be skipped. */
  static boolean hasDataName(StoredObject object) {
    return hasParquetExtension(object) || DATA_NAME.matcher(object.getFileName()).matches();
  }

  static boolean hasAuxiliaryName(StoredObject object) {
    return AUXILIARY_NAME.matcher(object.getFileName()).matches();
  }

  static boolean hasTextName(StoredObject object) {
    return TEXT_NAME.matcher(object.path()).matches();
  }

  static boolean isPartition(String directoryName) {
    return directoryName.indexOf('=') > 0;
  }

  static boolean isAnonymous(String directoryName) {
    return ANONYMOUS_DIRECTORY.matcher(directoryName).matches()
        || GeneratedNames.isDirectoryName(directoryName);
  }

  static String removeExtension(String name) {
    return EXTENSION.matcher(name).replaceFirst("");
  }

  /** Returns the directory of {@code path} with its trailing slash; empty for the location. */
  static String getParent(String path) {
    return path.substring(0, path.lastIndexOf('/') + 1);
  }

  /** Returns the innermost directory that holds all {@code objects}. */
  static String findCommonParent(List<StoredObject> objects) {
    return getParent(
        objects.stream().map(StoredObject::path).reduce(Strings::commonPrefix).orElse(""));
  }

  /** Returns the names of the directories in a path, outermost first. */
  static List<String> splitDirectories(String path) {
    List<String> segments = Arrays.asList(path.split("/", -1));
    return segments.subList(0, segments.size() - 1);
  }
}
