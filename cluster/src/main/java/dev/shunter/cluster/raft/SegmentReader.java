package dev.shunter.cluster.raft;

import dev.shunter.cluster.storage.TornWrites;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a segment of Ratis's log from memory: a header, and per entry a varint length, the entry
 * and a CRC-32C of both. Ratis's reader cannot continue after damage, or tell it from an I/O error.
 */
final class SegmentReader {
  /** Exceeds the size of an entry that records the commit index. */
  private static final int MAXIMUM_COMMIT_RECORD_SIZE = 64;

  private final byte[] content;
  private int offset;

  SegmentReader(byte[] content) {
    this.content = content;
    int headerLength = SegmentedRaftLogFormat.getHeaderLength();
    if (content.length >= headerLength
        && SegmentedRaftLogFormat.matchHeader(content, 0, headerLength) == headerLength) {
      offset = headerLength;
    }
  }

  int getOffset() {
    return offset;
  }

  /** Returns whether only preallocated zeros remain. */
  boolean isAtEnd() {
    return TornWrites.isZero(content, offset, content.length);
  }

  /** Returns whether the unreadable bytes at the offset can result from an interrupted write. */
  boolean isAtTornWrite() {
    return TornWrites.isIncomplete(
        content,
        offset,
        offset == 0 ? SegmentedRaftLogFormat.getHeaderLength() : findEntryEnd(offset));
  }

  /** Consumes the next entry. Returns null, and consumes nothing, if it is absent or damaged. */
  @Nullable LogEntryProto readEntry() {
    LogEntryProto entry = offset == 0 ? null : parseEntry(offset);
    if (entry != null) {
      offset = (int) findEntryEnd(offset);
    }
    return entry;
  }

  /**
   * Consumes everything up to the last intact record of the commit index, and returns that record.
   */
  @Nullable LogEntryProto skipToLastCommitRecord() {
    for (int start = content.length - 1; start > offset; start--) {
      if (content[start] > 0
          && content[start] < MAXIMUM_COMMIT_RECORD_SIZE
          && parseEntry(start) instanceof LogEntryProto entry
          && entry.hasMetadataEntry()) {
        offset = (int) findEntryEnd(start);
        return entry;
      }
    }
    return null;
  }

  private CodedInputStream openInput(int start) {
    return CodedInputStream.newInstance(content, start, content.length - start);
  }

  private long findEntryEnd(int start) {
    try {
      CodedInputStream input = openInput(start);
      long length = Integer.toUnsignedLong(input.readRawVarint32());
      return start + input.getTotalBytesRead() + length + Integer.BYTES;
    } catch (IOException _) {
      return start + 1L;
    }
  }

  private @Nullable LogEntryProto parseEntry(int start) {
    long checksumOffset = findEntryEnd(start) - Integer.BYTES;
    if (checksumOffset <= start + 1 || checksumOffset > content.length - Integer.BYTES) {
      return null;
    }
    var checksum = new CRC32C();
    checksum.update(content, start, (int) checksumOffset - start);
    try {
      return (int) checksum.getValue() == ByteBuffer.wrap(content).getInt((int) checksumOffset)
          ? LogEntryProto.parseFrom(openInput(start).readByteBuffer())
          : null;
    } catch (IOException _) {
      return null;
    }
  }
}
