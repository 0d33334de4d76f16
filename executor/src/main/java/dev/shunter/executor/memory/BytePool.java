package dev.shunter.executor.memory;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Memory or disk space of which each user leaves a part to the others. Thread-safe. */
final class BytePool {
  /** The bytes that one user holds. */
  final class Share {
    private final AtomicLong userByteCount = new AtomicLong();

    /** Adds bytes, unless the user would exceed {@code fraction} of what other users leave. */
    boolean tryAdd(long byteCount, double fraction) {
      long ownByteCount = userByteCount.addAndGet(byteCount);
      long otherByteCount = totalByteCount.addAndGet(byteCount) - ownByteCount;
      if (ownByteCount > fraction * (byteLimit - withheldByteCount - otherByteCount)) {
        add(-byteCount);
        return false;
      }
      return true;
    }

    void add(long byteCount) {
      userByteCount.addAndGet(byteCount);
      totalByteCount.addAndGet(byteCount);
    }

    String describeUsage() {
      return "the user's queries hold %d bytes, and all queries %d of %d bytes"
          .formatted(userByteCount.get(), totalByteCount.get(), byteLimit - withheldByteCount);
    }
  }

  private final long byteLimit;
  private final AtomicLong totalByteCount = new AtomicLong();
  private final Map<String, Share> shares = new ConcurrentHashMap<>();
  private volatile long withheldByteCount;

  BytePool(long byteLimit) {
    this.byteLimit = byteLimit;
  }

  void setWithheldByteCount(long byteCount) {
    withheldByteCount = byteCount;
  }

  long getByteLimit() {
    return byteLimit;
  }

  long getByteCount() {
    return totalByteCount.get();
  }

  Share getShare(String user) {
    return shares.computeIfAbsent(user, _ -> new Share());
  }
}
