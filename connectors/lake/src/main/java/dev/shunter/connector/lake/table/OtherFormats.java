package dev.shunter.connector.lake.table;

import dev.shunter.connector.lake.store.StoredObject;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Refuses a table beside a file in another format whose name continues a series of Parquet files.
 */
final class OtherFormats {
  private OtherFormats() {}

  /**
   * Throws {@link UnservedTableException} for such a file. Ignores a source or a checksum, which
   * differs from a Parquet file only in its extensions.
   *
   * @param declaration returns that of the table of {@code parquetFiles}
   */
  static void rejectOmittedFile(
      List<StoredObject> parquetFiles,
      List<StoredObject> otherFiles,
      Supplier<Declarations> declaration) {
    if (otherFiles.isEmpty()) {
      return;
    }
    Set<String> baseNames = new HashSet<>();
    Map<String, StoredObject> examplesBySeries = new HashMap<>();
    for (StoredObject file : parquetFiles) {
      baseNames.add(getBaseName(file));
      examplesBySeries.putIfAbsent(computeSeries(file), file);
    }
    for (StoredObject file : otherFiles) {
      String baseName = getBaseName(file);
      if (!baseNames.contains(baseName)
          && !NameNumber.parseNumbers(baseName).isEmpty()
          && examplesBySeries.get(computeSeries(file)) instanceof StoredObject example) {
        throw new UnservedTableException(
            "\"%s\" may belong with \"%s\", but is not Parquet; convert it, or to read the table without it, declare %s"
                .formatted(file.path(), example.path(), declaration.get()));
      }
    }
  }

  private static String getBaseName(StoredObject file) {
    return FileName.parseName(file.getFileName())
        .base()
        .toLowerCase(Locale.ROOT)
        .replaceFirst("(\\.\\p{L}+)+$", "");
  }

  /** Returns the letters of the stem, or the pattern of a name without a stem. */
  private static String computeSeries(StoredObject file) {
    String baseName = getBaseName(file) + ".parquet";
    String letters = FileStems.computeStem(baseName).replaceAll("\\P{L}", "");
    return letters.isEmpty() ? FileStems.createNamePattern(baseName) : letters;
  }
}
