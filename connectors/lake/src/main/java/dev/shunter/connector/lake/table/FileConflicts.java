package dev.shunter.connector.lake.table;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import dev.shunter.connector.lake.store.StoredObject;
import dev.shunter.connector.lake.table.FileSummaries.Summary;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a table in which two files may hold the same rows, or different datasets. Each method
 * throws {@link UnservedTableException}. See journal/lake-file-stems.md.
 */
final class FileConflicts {
  /** A partition whose first group is the path of the partition that it may be a copy of. */
  private static final Pattern PARTITION_COPY =
      Pattern.compile(
          "(.*?=\\d[-\\d]*+(?=\\.[^\\d/]|~)|.*?=(?:19|20)\\d\\d[-\\d]*+(?=[_ ]++[^\\d/])|.*?=[^/]*(?=\\.(%s)/))[^/]+/"
              .formatted(DataPaths.TEMPORARY_SUFFIXES));

  private final String tableName;
  private final String prefix;
  private final String directory;
  private final Map<DataFile, Summary> summaries;
  private final Supplier<List<StoredObject>> directoryFiles;
  private final PartitionConflicts partitionConflicts;

  /**
   * Ignores files without rows, and those without a readable footer, which fail the queries that
   * read them.
   *
   * @param directoryFiles returns the files of the table and those of other stems
   * @param contentTest tests whether two files of one size have equal content
   */
  FileConflicts(
      String tableName,
      String prefix,
      Map<DataFile, Summary> files,
      Supplier<List<StoredObject>> directoryFiles,
      BiPredicate<DataFile, DataFile> contentTest) {
    this.tableName = tableName;
    this.prefix = prefix;
    this.directoryFiles = directoryFiles;
    directory = DataPaths.removeStem(prefix);
    summaries =
        new LinkedHashMap<>(
            Maps.filterValues(files, summary -> summary.failure() == null && summary.hasRows()));
    partitionConflicts = new PartitionConflicts(directory, summaries, contentTest);
  }

  /** Requires a store in which only the links to one file have equal versions. */
  void rejectLinks() {
    Map<String, DataFile> filesByVersion = new HashMap<>();
    for (DataFile file : summaries.keySet()) {
      if (filesByVersion.putIfAbsent(file.object().version(), file) instanceof DataFile other) {
        throw new UnservedTableException(
            "\"%s\" and \"%s\" are links to one file; remove one, or declare one as another table, as in %s"
                .formatted(
                    other.object().path(),
                    file.object().path(),
                    new Declarations().addInnerTable(List.of(file.object()), List.of())));
      }
    }
  }

  /** Rejects a file or partition whose name is that of another with a suffix. */
  void rejectCopies() {
    Map<String, DataFile> originals = new HashMap<>();
    Map<DataFile, String> originalPaths = new LinkedHashMap<>();
    for (DataFile file : summaries.keySet()) {
      FileName name = FileName.parseName(file.object().getFileName());
      String basePath = getDirectory(file) + name.base();
      if (name.suffix().isEmpty()) {
        originals.put(basePath, file);
      } else {
        originalPaths.put(file, basePath);
      }
    }
    originalPaths.values().retainAll(originals.keySet());
    if (!originalPaths.isEmpty()) {
      Map.Entry<DataFile, String> copy = originalPaths.entrySet().iterator().next();
      throw new UnservedTableException(
          "\"%s\" may be a staged or backup copy of \"%s\"; %s"
              .formatted(
                  copy.getKey().object().path(),
                  requireNonNull(originals.get(copy.getValue())).object().path(),
                  Declarations.describeChoice(
                      declareAllFiles(), declareGroups(originalPaths::containsKey, false))));
    }
    List<String> directories =
        summaries.keySet().stream().map(FileConflicts::getDirectory).distinct().toList();
    for (String path : directories) {
      Matcher copy = PARTITION_COPY.matcher(path);
      if (copy.lookingAt()
          && directories.stream().anyMatch(other -> other.startsWith(copy.group(1) + "/"))
          && !partitionConflicts.storesValues(copy.group(), copy.group(1) + "/")) {
        throw createCopyConflict(copy.group(), copy.group(1) + "/", declareAllFiles());
      }
    }
  }

  private UnservedTableException createCopyConflict(
      String path, String originalPath, Declarations joined) {
    return new UnservedTableException(
        "\"%s\" may be a staged or backup copy of \"%s\"; %s"
            .formatted(
                path,
                originalPath,
                Declarations.describeChoice(
                    joined, new Declarations().addPath(tableName + "_copy", path))));
  }

  /**
   * Requires that the names of an undeclared table's files differ only in numbers, dates and ids
   * that state no version, and that their columns agree. Partitions are compared separately, since
   * they share no row.
   */
  void rejectDifferences(@Nullable String commonStem) {
    Pattern idPattern = commonStem == null ? null : FileStems.findIdPattern(commonStem);
    rejectSuffixes();
    rejectOtherPartitionNames();
    Collection<Collection<DataFile>> partitions =
        Multimaps.index(summaries.keySet(), FileConflicts::getSpelling).asMap().values();
    rejectOtherSpellings(partitions.stream().map(files -> files.iterator().next()).toList());
    Map<DataFile, NameParts> names = new HashMap<>();
    partitions.forEach(files -> names.putAll(parseNames(files, idPattern)));
    Function<DataFile, NameParts> nameOf = file -> requireNonNull(names.get(file));
    for (Collection<DataFile> files : partitions) {
      rejectOtherWords(files, nameOf);
      rejectOtherPeriods(
          files.stream().filter(file -> nameOf.apply(file).countNumbers() > 0).toList(), nameOf);
      // A default name outside the numbered directories conflicts only with an equal one.
      Multimaps.index(files, nameOf.andThen(NameParts::getWriterName)::apply)
          .asMap()
          .values()
          .forEach(namesakes -> rejectOtherPeriods(namesakes, nameOf));
      rejectRepeatedPositions(files, nameOf);
      if (files.size() > 1) {
        rejectOverlappingPeriods(Maps.toMap(files, nameOf::apply));
      }
      rejectOtherColumns(files, nameOf);
    }
    if (partitionConflicts.findCopy()
        instanceof PartitionConflicts.Copy(String path, String originalPath)) {
      throw createCopyConflict(path, originalPath, declareJoinedTable());
    }
    if (TableSchemas.describeRespelledColumn(summaries) instanceof String description) {
      throw new UnservedTableException(
          "%s; rewrite the files with one name, or to read two columns, declare %s"
              .formatted(description, declareJoinedTable()));
    }
  }

  private void rejectOverlappingPeriods(Map<DataFile, NameParts> names) {
    rejectPair(
        DateRanges.findOverlap(directory, names.keySet()),
        "their ranges of dates overlap, unless the second date is that of the export");
    rejectPair(NumberRanges.findOverlap(names), "their names may state overlapping ranges");
    // The bounds of ranges and a writer's two counters can have any values.
    if (!NumberRanges.hasDisjointBounds(names)) {
      rejectPair(
          DateFormats.findMismatch(
              Maps.transformValues(
                  Maps.filterValues(
                      names, name -> !name.hasWriterPattern() || name.getNumbers().size() == 1),
                  NameParts::getNumbers)),
          "their numbers are dates in different formats");
    }
  }

  private void rejectPair(List<DataFile> files, String cause) {
    if (!files.isEmpty()) {
      throw createConflict(
          files.getFirst(),
          files.getLast(),
          "may hold the same rows, since " + cause,
          files.getLast()::equals);
    }
  }

  /** Takes one file of each partition. */
  private void rejectOtherSpellings(List<DataFile> examples) {
    ListMultimap<Map<String, String>, DataFile> examplesByValues = ArrayListMultimap.create();
    for (DataFile file : examples) {
      List<DataFile> others = examplesByValues.get(PartitionConflicts.normalizeValues(file));
      for (DataFile other : others) {
        if (!partitionConflicts.areSeparateValues(other, file)) {
          throw createConflict(
              other,
              file,
              "may hold the same rows, since they are in two spellings of one partition",
              candidate -> getSpelling(candidate).equals(getSpelling(file)));
        }
      }
      others.add(file);
    }
  }

  private static List<Map.Entry<String, String>> getSpelling(DataFile file) {
    return List.copyOf(file.partitionValues().entrySet());
  }

  /**
   * Recognizes default names only if all {@code files} have one, since an id or a counter decides
   * by chance whether a single name looks like one.
   */
  private Map<DataFile, NameParts> parseNames(
      Collection<DataFile> files, @Nullable Pattern idPattern) {
    Map<DataFile, NameParts> names =
        Maps.toMap(files, file -> new NameParts(file, directory, idPattern, true));
    return names.values().stream().map(NameParts::isWriterName).distinct().count() == 1
        ? names
        : Maps.toMap(files, file -> new NameParts(file, directory, idPattern, false));
  }

  /** Files that are partitioned by other columns may be another export of the same rows. */
  private void rejectOtherPartitionNames() {
    Function<DataFile, Object> groupOf = file -> file.partitionValues().keySet();
    rejectOtherGroups(
        summaries.keySet(),
        groupOf,
        "may hold the same rows, since they are partitioned by different columns");
  }

  private void rejectSuffixes() {
    for (DataFile file : summaries.keySet()) {
      if (hasUnknownSuffix(file)) {
        throw new UnservedTableException(
            "\"%s\" has a suffix after its extension, so it may be a staged, backup or disabled file among the table's files; %s"
                .formatted(
                    file.object().path(),
                    Declarations.describeChoice(
                        declareJoinedTable(),
                        declareGroups(FileConflicts::hasUnknownSuffix, false))));
      }
    }
  }

  private static boolean hasUnknownSuffix(DataFile file) {
    FileName name = FileName.parseName(file.object().getFileName());
    return name.hasExtension() && !name.hasNumericSuffix();
  }

  private void rejectOtherWords(Collection<DataFile> files, Function<DataFile, NameParts> nameOf) {
    rejectOtherGroups(
        files,
        nameOf.andThen(NameParts::getWords),
        "have names that differ in a word or in the format of a date");
  }

  private void rejectOtherGroups(
      Collection<DataFile> files, Function<DataFile, Object> groupOf, String cause) {
    for (DataFile file : files) {
      DataFile first = files.iterator().next();
      if (!groupOf.apply(file).equals(groupOf.apply(first))) {
        throw createConflict(first, file, cause, groupOf);
      }
    }
  }

  /** A further number can state a part of the other file's period, or a second version of it. */
  private void rejectOtherPeriods(
      Collection<DataFile> files, Function<DataFile, NameParts> nameOf) {
    Map<Object, DataFile> examples = new LinkedHashMap<>();
    for (DataFile file : files) {
      NameParts name = nameOf.apply(file);
      if (examples.putIfAbsent(List.of(name.countNumbers(), name.getYearRange()), file) != null) {
        continue;
      }
      for (DataFile example : examples.values()) {
        NameParts other = nameOf.apply(example);
        if (name.countNumbers() != other.countNumbers()
            && name.getYearRange().isConnected(other.getYearRange())) {
          throw createConflict(
              example,
              file,
              "may hold the same rows, since one path has more numbers than the other",
              nameOf.andThen(NameParts::countNumbers));
        }
      }
    }
  }

  private void rejectRepeatedPositions(
      Collection<DataFile> files, Function<DataFile, NameParts> nameOf) {
    Map<List<String>, DataFile> filesByPosition = new HashMap<>();
    Map<Object, DataFile> filesByIdentity = new HashMap<>();
    for (DataFile file : files) {
      NameParts name = nameOf.apply(file);
      if (filesByPosition.putIfAbsent(name.getPosition(), file) instanceof DataFile other
          && !nameOf.apply(other).getVersions().equals(name.getVersions())) {
        throw createConflict(
            other, file, "may be two versions of one file", nameOf.andThen(NameParts::getVersions));
      }
      if (filesByIdentity.putIfAbsent(List.of(name.getPosition(), name.getIds()), file)
          instanceof DataFile other) {
        throw createConflict(
            other, file, "may hold the same rows, since their numbers are equal", file::equals);
      }
    }
    for (DataFile file : files) {
      for (List<String> position : nameOf.apply(file).listOuterPositions()) {
        if (filesByPosition.get(position) instanceof DataFile outer) {
          throw createConflict(
              file,
              outer,
              "may hold the same rows, since the numbers of one name extend those of the other",
              other ->
                  nameOf.apply(other).listOuterPositions().stream()
                      .anyMatch(filesByPosition::containsKey));
        }
      }
    }
  }

  /**
   * Columns agree if each file has those of all narrower ones. For a writer's default names, the
   * widest file suffices; with an id or in a partition, they are one table whatever their columns.
   */
  private void rejectOtherColumns(
      Collection<DataFile> files, Function<DataFile, NameParts> nameOf) {
    Map<Summary, DataFile> examples = new LinkedHashMap<>();
    for (DataFile file : files) {
      NameParts name = nameOf.apply(file);
      if (!name.isWriterName() || (file.partitionValues().isEmpty() && name.getIds().isEmpty())) {
        examples.putIfAbsent(summaries.get(file), file);
      }
    }
    List<DataFile> ordered =
        examples.values().stream()
            .sorted(Comparator.comparing(file -> getColumnNames(file).size()))
            .toList();
    for (int index = 0; index + 1 < ordered.size(); index++) {
      DataFile file = ordered.get(index);
      DataFile wider =
          nameOf.apply(file).isWriterName() ? ordered.getLast() : ordered.get(index + 1);
      if (!getColumnNames(wider).containsAll(getColumnNames(file))) {
        throw createConflict(
            file,
            wider,
            "may be different datasets, since each has a column that the other lacks",
            this::getColumnNames);
      }
    }
  }

  private Set<String> getColumnNames(DataFile file) {
    return requireNonNull(summaries.get(file)).getDataColumnNames();
  }

  private UnservedTableException createConflict(
      DataFile first, DataFile second, String cause, Function<DataFile, Object> groupOf) {
    return new UnservedTableException(
        "\"%s\" and \"%s\" %s; %s"
            .formatted(
                first.object().path(),
                second.object().path(),
                cause,
                Declarations.describeChoice(
                    declareJoinedTable(), declareGroups(groupOf, findMainGroup(groupOf)))));
  }

  /**
   * Returns the group with the most files, or else the shortest path, as the original of copies
   * has.
   */
  private Object findMainGroup(Function<DataFile, Object> groupOf) {
    Map<DataFile, Object> groups = Maps.toMap(summaries.keySet(), groupOf::apply);
    Multiset<Object> counts = HashMultiset.create(groups.values());
    return Collections.min(
            groups.entrySet(),
            Comparator.<Map.Entry<DataFile, Object>>comparingInt(
                    entry -> -counts.count(entry.getValue()))
                .thenComparingInt(entry -> entry.getKey().object().path().length()))
        .getValue();
  }

  private Declarations declareJoinedTable() {
    return new Declarations().addTable(tableName, prefix, listObjects(), directoryFiles.get());
  }

  /** Only a declaration with {@code files} includes what {@link #rejectCopies} rejects. */
  private Declarations declareAllFiles() {
    return directory.equals(prefix)
        ? new Declarations().addPatterns(tableName, directory, List.of("*"))
        : declareJoinedTable();
  }

  /**
   * Declares a table for each value of {@code groupOf}. That of {@code mainGroup} keeps the name.
   */
  private Declarations declareGroups(Function<DataFile, Object> groupOf, Object mainGroup) {
    Map<Object, List<StoredObject>> groups = new LinkedHashMap<>();
    for (DataFile file : summaries.keySet()) {
      groups.computeIfAbsent(groupOf.apply(file), _ -> new ArrayList<>()).add(file.object());
    }
    List<StoredObject> allFiles = directoryFiles.get();
    Declarations declarations = new Declarations();
    if (groups.remove(mainGroup) instanceof List<StoredObject> files) {
      declarations.addTable(tableName, prefix, files, allFiles);
    }
    groups.values().forEach(files -> declarations.addInnerTable(files, allFiles));
    return declarations;
  }

  private List<StoredObject> listObjects() {
    return summaries.keySet().stream().map(DataFile::object).toList();
  }

  private static String getDirectory(DataFile file) {
    return file.object().path().substring(0, file.object().path().lastIndexOf('/') + 1);
  }
}
