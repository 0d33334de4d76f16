package dev.shunter.connector.lake.table;

import dev.shunter.connector.lake.store.StoredObject;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Proposes to the operator how the {@code files} of a refused directory can be several tables.
 * Nothing is served by this grouping until it is declared.
 */
record TableSplit(String tableName, String directory, List<StoredObject> files) {
  /** A number or an id, with the separators before it, unless it is inside a word such as b2b. */
  private static final Pattern NUMBER =
      Pattern.compile("[^\\p{L}\\d]*(%s|\\d++(?!\\p{L}))".formatted(FilePatterns.ID_TEXT));

  private static final Pattern OUTER_SEPARATORS = Pattern.compile("^[^\\p{L}\\d]+|[^\\p{L}\\d]+$");

  /**
   * Returns the innermost directory of {@code file} below {@code directory} that is neither a
   * partition nor generated, or null.
   */
  static @Nullable String findOwnDirectory(StoredObject file, String directory) {
    String ownDirectory = null;
    int length = directory.length();
    for (String name : DataPaths.splitDirectories(file.path().substring(length))) {
      length += name.length() + 1;
      if (!DataPaths.isPartition(name) && !GeneratedNames.isDirectoryName(name)) {
        ownDirectory = file.path().substring(0, length);
      }
    }
    return ownDirectory;
  }

  /**
   * Declares each subdirectory and each group of {@link #groupNamedFiles}, so that the files with
   * generated names keep the table's name. If that separates nothing, declares each entry.
   */
  Declarations declareTables() {
    SortedSet<String> paths = new TreeSet<>();
    List<StoredObject> directFiles = new ArrayList<>();
    for (StoredObject file : files) {
      if (findOwnDirectory(file, directory) instanceof String ownDirectory) {
        paths.add(ownDirectory);
      } else {
        directFiles.add(file);
      }
    }
    Map<String, List<StoredObject>> groups = groupNamedFiles();
    int groupedCount = groups.values().stream().mapToInt(List::size).sum();
    int tableCount = paths.size() + groups.size() + (groupedCount < directFiles.size() ? 1 : 0);
    Declarations declarations = new Declarations();
    if (tableCount < 2) {
      paths = listEntries();
    } else if (directFiles.size() > 1) {
      groups.forEach((name, group) -> declarations.addFiles(name, directory, group, files));
    }
    for (String path : paths) {
      declarations.addPath(createName(path), path);
    }
    return declarations;
  }

  /** Groups the files whose names are not generated and differ only in numbers, by table name. */
  SortedMap<String, List<StoredObject>> groupNamedFiles() {
    SortedMap<String, List<StoredObject>> groups = new TreeMap<>();
    for (StoredObject file : files) {
      if (!GeneratedNames.isFileName(file.getFileName())
          && findOwnDirectory(file, directory) == null) {
        String words = removeNumbers(file.getFileName());
        groups
            .computeIfAbsent(
                tableName + "_" + (words.isEmpty() ? "files" : words), _ -> new ArrayList<>())
            .add(file);
      }
    }
    return groups;
  }

  /** Returns {@code fileName} without its extension, numbers and ids. */
  static String removeNumbers(String fileName) {
    String words = NUMBER.matcher(FileName.parseName(fileName).base()).replaceAll("");
    return OUTER_SEPARATORS.matcher(words).replaceAll("");
  }

  /** Returns the files and directories in the innermost directory that holds all files. */
  private SortedSet<String> listEntries() {
    String parent = DataPaths.findCommonParent(files);
    SortedSet<String> entries = new TreeSet<>();
    for (StoredObject file : files) {
      int slashIndex = file.path().indexOf('/', parent.length());
      entries.add(slashIndex < 0 ? file.path() : file.path().substring(0, slashIndex + 1));
    }
    return entries;
  }

  private String createName(String path) {
    return tableName + "_" + Declarations.createName(path.substring(directory.length()));
  }
}
