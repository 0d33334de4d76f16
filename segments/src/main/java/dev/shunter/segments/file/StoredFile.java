package dev.shunter.segments.file;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Immutable bytes: on the heap, mapped from disk, or absent. A mapping lasts while it is reachable,
 * also after its file is deleted, so any reference pins it. Thread-safe.
 */
public final class StoredFile {
  private static final int COPIED_BYTE_COUNT = 8192;
  private static final int HASHED_BYTE_COUNT = 512 << 10;

  private final ByteBuffer bytes;
  private final @Nullable DiskEntry entry;
  private final int byteCount;
  private final boolean isAbsent;
  private volatile @Nullable HashCode id;

  StoredFile(ByteBuffer bytes, @Nullable DiskEntry entry) {
    this.bytes = bytes.order(ByteOrder.LITTLE_ENDIAN);
    this.entry = entry;
    byteCount = bytes.capacity();
    isAbsent = false;
    id = entry == null ? null : entry.getId();
  }

  private StoredFile(HashCode id, int byteCount) {
    bytes = ByteBuffer.allocate(0);
    entry = null;
    this.byteCount = byteCount;
    isAbsent = true;
    this.id = id;
  }

  /** Stands for bytes that only other planners have. Each read fails as that of a damaged file. */
  public static StoredFile createAbsent(HashCode id, int byteCount) {
    return new StoredFile(id, byteCount);
  }

  /** {@code bytes} must not be modified afterwards. */
  public static StoredFile wrapBytes(byte[] bytes) {
    return new StoredFile(ByteBuffer.wrap(bytes), null);
  }

  /** Returns the SHA-256 of the bytes, which is also the name on disk. */
  public HashCode getId() {
    HashCode known = id;
    if (known == null) {
      known = Hashing.sha256().hashBytes(bytes.array());
      id = known;
    }
    return known;
  }

  public int getByteCount() {
    return byteCount;
  }

  public boolean isMapped() {
    return entry != null;
  }

  public boolean isOnHeap() {
    return entry == null && !isAbsent;
  }

  /** Returns false if the bytes are absent, or known to be damaged. */
  public boolean isReadable() {
    return entry == null ? !isAbsent : !entry.isDamaged();
  }

  /** Returns the shared buffer, for absolute reads within {@link #readBytes} only. */
  public ByteBuffer getBuffer() {
    return bytes;
  }

  /**
   * Runs {@code reader}, which only decodes the buffer.
   *
   * @throws DamagedFileException if the result could be wrong
   */
  public <T> T readBytes(Supplier<T> reader) {
    if (isOnHeap()) {
      return reader.get();
    }
    requireIntact();
    try {
      T result = callReader(reader);
      requireIntact();
      return result;
    } catch (InternalError | RuntimeException failure) {
      throw failure instanceof DamagedFileException damage
          ? damage
          : reportDamage(failure.toString(), failure);
    }
  }

  /** Lets the disk read a range at once. Otherwise each page that is not cached is read alone. */
  public void prefetchRange(int offset, int length) {
    if (entry != null) {
      PageAdvice.WILL_NEED.adviseRange(bytes, offset, length);
    }
  }

  /** Copies a range to the heap. */
  public byte[] copyBytes(int offset, int length) {
    prefetchRange(offset, length);
    return readBytes(
        () -> {
          ByteBuffer range = bytes.slice(offset, length);
          byte[] copy = new byte[length];
          range.get(copy);
          return copy;
        });
  }

  /** Throws {@link DamagedFileException} unless a range has the CRC32C {@code checksum}. */
  public void verifyChecksum(int offset, int length, int checksum) {
    prefetchRange(offset, length);
    if (readBytes(() -> computeChecksum(bytes.slice(offset, length))) != checksum) {
      throw reportDamage("%d bytes at %d have a wrong checksum".formatted(length, offset), null);
    }
  }

  /** Reads all bytes, and throws {@link DamagedFileException} unless they have their SHA-256. */
  public void verifyId() {
    Hasher hasher = Hashing.sha256().newHasher();
    for (int offset = 0; offset < byteCount; offset += HASHED_BYTE_COUNT) {
      hasher.putBytes(copyBytes(offset, Math.min(HASHED_BYTE_COUNT, byteCount - offset)));
    }
    if (!hasher.hash().equals(getId())) {
      throw reportDamage("its content has another SHA-256", null);
    }
  }

  /** Returns the CRC32C of the remaining bytes, and consumes them. */
  public static int computeChecksum(ByteBuffer range) {
    CRC32C checksum = new CRC32C();
    // The JVM handles a fault of a mapped page in a copy, but crashes on one in CRC32C's code.
    byte[] copy = new byte[Math.min(COPIED_BYTE_COUNT, range.remaining())];
    while (range.hasRemaining()) {
      int length = Math.min(copy.length, range.remaining());
      range.get(copy, 0, length);
      checksum.update(copy, 0, length);
    }
    return (int) checksum.getValue();
  }

  /** Makes all further reads of a mapped file fail, and returns the error to throw. */
  public DamagedFileException reportDamage(String reason, @Nullable Throwable cause) {
    if (entry != null) {
      entry.markDamaged(reason);
    }
    return new DamagedFileException(reason, cause);
  }

  /** Deletes the file from disk, if it is there. Whoever references it can still read it. */
  public void deleteFile() {
    if (entry != null) {
      entry.deleteFile();
    }
  }

  /** Throws {@link DamagedFileException} unless {@link #isReadable}. */
  public void requireIntact() {
    if (!isReadable()) {
      throw new DamagedFileException(getId() + (isAbsent ? " is absent" : " is damaged"), null);
    }
  }

  /**
   * After the fault of a mapped page, compiled code continues with an arbitrary value. The JVM
   * raises its {@link InternalError} later, at the latest when a native method returns.
   */
  private static <T> T callReader(Supplier<T> reader) {
    try {
      return reader.get();
    } finally {
      var _ = Runtime.getRuntime().maxMemory();
    }
  }
}
