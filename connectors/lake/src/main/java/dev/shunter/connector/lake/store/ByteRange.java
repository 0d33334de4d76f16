package dev.shunter.connector.lake.store;

import java.util.List;

/** The bytes of a file from {@code start}, inclusive, to {@code end}, exclusive. */
public record ByteRange(long start, long end) {
  public static long sumLengths(List<ByteRange> ranges) {
    long sum = 0;
    for (ByteRange range : ranges) {
      sum += range.end - range.start;
    }
    return sum;
  }

  public int length() {
    return Math.toIntExact(end - start);
  }
}
