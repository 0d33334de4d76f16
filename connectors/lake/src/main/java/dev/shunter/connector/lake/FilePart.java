package dev.shunter.connector.lake;

import com.google.common.collect.ImmutableSet;
import com.google.common.hash.Hashing;
import dev.shunter.connector.lake.store.StoredObject;
import dev.shunter.connector.lake.table.DataFile;
import dev.shunter.core.connector.ValueDigest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A data file as the store of copies sees it: equal across commits that leave its rows alone. */
final class FilePart {
  private final DataFile file;
  private final @Nullable Object entryId;

  /** The digest of {@link #entryId}, which only a comparison between planners needs. */
  private volatile @Nullable UUID entryDigest;

  FilePart(DataFile file) {
    this(file, file.logEntry() == null ? null : file.logEntry().identifyRows());
  }

  /** A decoded part has no log entry, and the digest as its {@code entryId}. */
  private FilePart(DataFile file, @Nullable Object entryId) {
    this.file = file;
    this.entryId = entryId;
  }

  static FilePart decodeValues(List<?> values) {
    Map<String, String> partitionValues = new LinkedHashMap<>();
    for (int index = 5; index < values.size(); index += 2) {
      partitionValues.put((String) values.get(index), (String) values.get(index + 1));
    }
    StoredObject object =
        new StoredObject(
            (String) values.get(0),
            (Long) values.get(1),
            (String) values.get(2),
            (Long) values.get(3));
    return new FilePart(new DataFile(object, partitionValues, null), values.get(4));
  }

  /** Omits the partition values of a log's file, so that it is then within every scope. */
  List<?> encodeValues() {
    StoredObject object = file.object();
    List<@Nullable Object> values =
        new ArrayList<>(
            List.of(object.path(), object.size(), object.version(), object.modifiedMillis()));
    values.add(getEntryDigest());
    if (entryId == null) {
      file.partitionValues().forEach((name, value) -> Collections.addAll(values, name, value));
    }
    return values;
  }

  static ImmutableSet<FilePart> createParts(List<DataFile> files) {
    return files.stream().map(FilePart::new).collect(ImmutableSet.toImmutableSet());
  }

  /** Tests whether this is a decoded part whose rows depend on the log entry that it lacks. */
  boolean lacksLogEntry() {
    return entryId instanceof UUID;
  }

  DataFile getFile() {
    return file;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof FilePart part
        && file.object().equals(part.file.object())
        && ((lacksLogEntry() || part.lacksLogEntry())
            ? Objects.equals(getEntryDigest(), part.getEntryDigest())
            : Objects.equals(entryId, part.entryId));
  }

  private @Nullable UUID getEntryDigest() {
    if (entryDigest == null && entryId != null) {
      entryDigest = entryId instanceof UUID digest ? digest : ValueDigest.computeDigest(entryId);
    }
    return entryDigest;
  }

  @Override
  public int hashCode() {
    // Consecutive names have consecutive hash codes, which make linear probing quadratic.
    return Hashing.murmur3_32_fixed().hashInt(file.object().path().hashCode()).asInt();
  }
}
