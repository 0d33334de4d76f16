package dev.shunter.connector.lake.table;

import dev.shunter.connector.lake.store.StoredObject;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Refuses a table beside a file in another format whose name continues a series of Parquet files.
 */
final class OtherFormats {
  /** The extensions of formats that hold only rows. A JSON file can also be a manifest. */
  private static final Pattern ROW_EXTENSION =
      Pattern.compile("(?i)\\.(csv|tsv|jsonl|ndjson|xlsx?)(\\.(gz|bz2|zst|zip))?$");

  /** The numbers include those of the directories. */
  private record SeriesPosition(String series, List<BigInteger> numbers) {
    /** Returns a key that is equal for the files of one series. */
    String getSeriesKey() {
      return series + "/" + numbers.size();
    }
  }

  private OtherFormats() {}

  /**
   * Throws {@link UnservedTableException} for such a file. Ignores a source, which has the stem and
   * the numbers of a Parquet file.
   *
   * @param declaration returns that of the table of {@code parquetFiles}
   */
  static void rejectOmittedFile(
      List<StoredObject> parquetFiles,
      List<StoredObject> otherFiles,
      Supplier<Declarations> declaration) {
    if (otherFiles.stream().noneMatch(file -> ROW_EXTENSION.matcher(file.path()).find())) {
      return;
    }
    Set<SeriesPosition> positions = new HashSet<>();
    Map<String, StoredObject> examplesBySeries = new HashMap<>();
    for (StoredObject file : parquetFiles) {
      SeriesPosition position = parsePosition(file, FileName.parseName(file.getFileName()).base());
      positions.add(position);
      examplesBySeries.putIfAbsent(position.getSeriesKey(), file);
    }
    for (StoredObject file : otherFiles) {
      Matcher extension = ROW_EXTENSION.matcher(file.getFileName());
      if (!extension.find()) {
        continue;
      }
      SeriesPosition position = parsePosition(file, extension.replaceFirst(""));
      if (!positions.contains(position)
          && examplesBySeries.get(position.getSeriesKey()) instanceof StoredObject example) {
        throw new UnservedTableException(
            "\"%s\" may belong with \"%s\", but is not Parquet; convert it, or to read the table without it, declare %s"
                .formatted(file.path(), example.path(), declaration.get()));
      }
    }
  }

  private static SeriesPosition parsePosition(StoredObject file, String baseName) {
    String directory = file.path().substring(0, file.path().lastIndexOf('/') + 1);
    // A UUID counts as one number.
    String path =
        FileStems.UUID_TEXT
            .matcher(directory + baseName)
            .replaceAll(uuid -> "0" + uuid.group().replaceAll("\\D", ""));
    return new SeriesPosition(
        computeSeries(baseName.toLowerCase(Locale.ROOT) + ".parquet"),
        NameNumber.parseNumbers(path.toLowerCase(Locale.ROOT)).stream()
            .map(number -> new BigInteger(number.digits()))
            .toList());
  }

  /** Returns the letters of the stem, or the pattern of a name without a stem. */
  private static String computeSeries(String fileName) {
    String letters = FileStems.computeStem(fileName).replaceAll("\\P{L}", "");
    return letters.isEmpty() ? FileStems.createNamePattern(fileName) : letters;
  }
}
