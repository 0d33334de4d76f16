package dev.shunter.segments.file;

import com.google.common.hash.HashCode;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The state of a mapped file, without a reference to its mapping. Thread-safe. */
final class DiskEntry {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskEntry.class);

  private final FileDirectory directory;
  private final HashCode id;
  private final long byteCount;
  private final AtomicBoolean isDamaged = new AtomicBoolean();

  DiskEntry(FileDirectory directory, HashCode id, long byteCount) {
    this.directory = directory;
    this.id = id;
    this.byteCount = byteCount;
  }

  HashCode getId() {
    return id;
  }

  long getByteCount() {
    return byteCount;
  }

  boolean isDamaged() {
    return isDamaged.get();
  }

  void markDamaged(String reason) {
    if (isDamaged.compareAndSet(false, true)) {
      LOGGER.warn("The file {} of a copy is damaged, and will be replaced: {}", id, reason);
    }
  }

  void deleteFile() {
    directory.deleteFile(this);
  }
}
