package dev.shunter.cluster.storage;

import java.util.Arrays;

/** Tells an interrupted write from corruption, in files that are filled with zeros ahead of use. */
public final class TornWrites {
  private static final int SECTOR_SIZE = 512;

  private TornWrites() {}

  /**
   * Returns whether the record from {@code start} to {@code end} lacks a part that a crash can
   * leave unwritten: its end, or its share of a disk sector.
   */
  public static boolean isIncomplete(byte[] content, int start, long end) {
    return end > content.length
        || isZero(content, (int) end - 1, content.length)
        || lacksSector(content, start, (int) end);
  }

  /** Returns whether a disk sector from {@code start} to {@code end} was never written. */
  static boolean lacksSector(byte[] content, int start, int end) {
    for (int offset = start; offset < end; ) {
      int sectorEnd = Math.min(content.length, getSectorStart(offset) + SECTOR_SIZE);
      if (isZero(content, offset, sectorEnd)) {
        return true;
      }
      offset = sectorEnd;
    }
    return false;
  }

  static int getSectorStart(int offset) {
    return offset / SECTOR_SIZE * SECTOR_SIZE;
  }

  /** Returns the offset after the last byte that is not zero. */
  static int findDataEnd(byte[] content) {
    int dataEnd = content.length;
    while (dataEnd > 0 && content[dataEnd - 1] == 0) {
      dataEnd--;
    }
    return dataEnd;
  }

  public static boolean isZero(byte[] content, int start, int end) {
    return Arrays.equals(content, start, end, new byte[end - start], 0, end - start);
  }
}
