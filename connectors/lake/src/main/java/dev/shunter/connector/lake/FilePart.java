package dev.shunter.connector.lake;

import com.google.common.collect.ImmutableSet;
import com.google.common.hash.Hashing;
import dev.shunter.connector.lake.table.DataFile;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A data file as the store of copies sees it: equal across commits that leave its rows alone. */
final class FilePart {
  private final DataFile file;
  private final @Nullable Object entryId;

  FilePart(DataFile file) {
    this.file = file;
    entryId = file.logEntry() == null ? null : file.logEntry().identifyRows();
  }

  static ImmutableSet<FilePart> createParts(List<DataFile> files) {
    return files.stream().map(FilePart::new).collect(ImmutableSet.toImmutableSet());
  }

  DataFile getFile() {
    return file;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof FilePart part
        && file.object().equals(part.file.object())
        && Objects.equals(entryId, part.entryId);
  }

  @Override
  public int hashCode() {
    // Consecutive names have consecutive hash codes, which make linear probing quadratic.
    return Hashing.murmur3_32_fixed().hashInt(file.object().path().hashCode()).asInt();
  }
}
