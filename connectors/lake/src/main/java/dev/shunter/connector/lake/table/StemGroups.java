package dev.shunter.connector.lake.table;

import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import dev.shunter.connector.lake.store.StoredObject;
import dev.shunter.connector.lake.table.FileSummaries.Summary;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;

/**
 * The undeclared files under one directory, by stem. Decides whether the table of a stem may lack a
 * file that has another stem. See journal/lake-file-stems.md.
 */
final class StemGroups {
  private static final Splitter WORD_SPLITTER = Splitter.onPattern("\\P{L}+").omitEmptyStrings();

  /** With more related stems, an error proposes the whole directory instead of listing them. */
  private static final int MAXIMUM_JOINED_STEM_COUNT = 20;

  /** The files of one stem. */
  private final class Group {
    private final List<String> words;
    private final String letters;
    private final List<StoredObject> objects = new ArrayList<>();
    private final List<StoredObject> unreadableObjects = new ArrayList<>();
    private final Set<Set<String>> columnSets = new HashSet<>();

    /** Each file's directory, followed by its {@link NameParts#getPosition} and ids. */
    private final Set<List<String>> positions = new HashSet<>();

    /**
     * The positions that have a number or a subdirectory, and their prefixes that have a number.
     */
    private final Set<List<String>> outerPositions = new HashSet<>();

    private boolean hasDefaultName;

    Group(String stem) {
      words = WORD_SPLITTER.splitToList(stem.toLowerCase(Locale.ROOT));
      letters = String.join("", words);
    }

    void addFile(DataFile file, Summary summary) {
      objects.add(file.object());
      if (summary.failure() == null) {
        columnSets.add(
            summary.getDataColumnNames().stream()
                .map(name -> name.toLowerCase(Locale.ROOT))
                .collect(Collectors.toSet()));
      } else {
        unreadableObjects.add(file.object());
      }
      hasDefaultName |= FileStems.hasStem(directory, file, "");
      String path = file.object().path();
      String parent = path.substring(0, path.lastIndexOf('/') + 1);
      List<String> position = new ArrayList<>(List.of(parent));
      NameParts name = new NameParts(file, parent, null, true);
      position.addAll(name.getPosition());
      position.addAll(name.getIds());
      positions.add(position);
      int minimumLength = parent.equals(directory) ? 2 : Math.min(2, position.size());
      for (int length = minimumLength; length <= position.size(); length++) {
        outerPositions.add(position.subList(0, length));
      }
    }

    /** A default name identifies no dataset, so it is related to every name. */
    boolean hasRelatedName(Group other) {
      return hasDefaultName
          || other.hasDefaultName
          || containsWordOf(other)
          || other.containsWordOf(this);
    }

    private boolean containsWordOf(Group other) {
      for (String word : other.words) {
        if (letters.contains(word)) {
          return true;
        }
      }
      return false;
    }

    /**
     * Related names need only most columns in common. Unrelated names, such as those of regions,
     * need columns that agree as those of one table do, and are two datasets if both have a file
     * for one period.
     */
    boolean mayShareDataset(Group other) {
      if (!hasRelatedName(other)) {
        return !isDatabaseExport
            && Collections.disjoint(positions, other.outerPositions)
            && Collections.disjoint(outerPositions, other.positions)
            && matchesColumns(other, StemGroups::hasAgreeingColumns);
      }
      return (letters.equals(other.letters) && !other.columnSets.isEmpty())
          || matchesColumns(other, StemGroups::sharesMostColumns);
    }

    private boolean matchesColumns(Group other, BiPredicate<Set<String>, Set<String>> test) {
      for (Set<String> columns : columnSets) {
        for (Set<String> otherColumns : other.columnSets) {
          if (test.test(columns, otherColumns)) {
            return true;
          }
        }
      }
      return false;
    }
  }

  private final String directory;
  private final List<StoredObject> objects = new ArrayList<>();
  private final List<StoredObject> otherObjects;
  private final Map<String, Group> groupsByStem = new LinkedHashMap<>();

  /** Whether DuckDB's {@code EXPORT DATABASE}, which writes one file per table, wrote them. */
  private final boolean isDatabaseExport;

  /** Takes the Parquet {@code files} among {@code allFiles}. */
  StemGroups(String directory, Map<DataFile, Summary> files, List<DataFile> allFiles) {
    this.directory = directory;
    Set<StoredObject> parquetObjects =
        files.keySet().stream().map(DataFile::object).collect(Collectors.toSet());
    otherObjects =
        allFiles.stream()
            .map(DataFile::object)
            .filter(object -> !parquetObjects.contains(object) && !DataPaths.hasDataName(object))
            .toList();
    isDatabaseExport =
        otherObjects.stream()
            .map(StoredObject::path)
            .toList()
            .containsAll(List.of(directory + "load.sql", directory + "schema.sql"));
    files.forEach(
        (file, summary) -> {
          objects.add(file.object());
          groupsByStem
              .computeIfAbsent(FileStems.computeStem(file.object().path()), Group::new)
              .addFile(file, summary);
        });
  }

  boolean hasUnreadableFile() {
    return groupsByStem.values().stream().anyMatch(group -> !group.unreadableObjects.isEmpty());
  }

  /** Throws {@link UnservedTableException} if another stem may have rows of this one's dataset. */
  void rejectRelatedStems(String tableName, String stem) {
    if (groupsByStem.get(stem) instanceof Group own) {
      List<StoredObject> related = new ArrayList<>();
      for (Group other : groupsByStem.values()) {
        if (!other.equals(own) && own.mayShareDataset(other)) {
          related.add(other.objects.getFirst());
        }
      }
      if (!related.isEmpty()) {
        throw createConflict(tableName, stem, related, "has another name but similar columns");
      }
      OtherFormats.rejectOmittedFile(
          own.objects,
          otherObjects,
          () -> new Declarations().addFiles(tableName, directory, own.objects, objects));
    }
  }

  /** Returns the files of other stems with a related name whose columns are unknown. */
  List<StoredObject> findUnreadableRelatedFiles(String stem) {
    return groupsByStem.get(stem) instanceof Group own
        ? groupsByStem.values().stream()
            .filter(other -> !other.equals(own) && own.hasRelatedName(other))
            .flatMap(other -> other.unreadableObjects.stream())
            .toList()
        : List.of();
  }

  /** Takes at least one file of each stem that may belong to the dataset of {@code stem}. */
  UnservedTableException createConflict(
      String tableName, String stem, List<StoredObject> related, String cause) {
    List<StoredObject> ownObjects = listObjects(stem);
    List<StoredObject> joinedObjects = new ArrayList<>(ownObjects);
    Declarations separated = new Declarations().addFiles(tableName, directory, ownObjects, objects);
    related.stream()
        .map(object -> FileStems.computeStem(object.path()))
        .distinct()
        .limit(MAXIMUM_JOINED_STEM_COUNT)
        .forEach(
            other -> {
              joinedObjects.addAll(listObjects(other));
              // Only a stem can name a table.
              if (other.isEmpty()) {
                separated.addInnerTable(listObjects(other), objects);
              } else if (related.size() <= MAXIMUM_JOINED_STEM_COUNT) {
                separated.addFiles(
                    (directory + other).replace('/', '_'), directory, listObjects(other), objects);
              }
            });
    return new UnservedTableException(
        "\"%s\" may belong with \"%s\", since it %s; %s"
            .formatted(
                related.getFirst().path(),
                ownObjects.getFirst().path(),
                cause,
                Declarations.describeChoice(
                    related.size() > MAXIMUM_JOINED_STEM_COUNT
                        ? new Declarations().addPath(tableName, directory)
                        : new Declarations().addFiles(tableName, directory, joinedObjects, objects),
                    separated)));
  }

  private List<StoredObject> listObjects(String stem) {
    return groupsByStem.get(stem) instanceof Group group ? group.objects : List.of();
  }

  /** Tests whether one set has all columns of the other, and those are most of its own. */
  private static boolean hasAgreeingColumns(Set<String> first, Set<String> second) {
    return (first.containsAll(second) || second.containsAll(first))
        && 2 * Math.min(first.size(), second.size()) > Math.max(first.size(), second.size());
  }

  private static boolean sharesMostColumns(Set<String> first, Set<String> second) {
    return 2 * Sets.intersection(first, second).size() > Math.min(first.size(), second.size());
  }
}
