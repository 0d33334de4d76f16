package dev.shunter.cluster.raft;

import dev.shunter.cluster.storage.DamagedFileException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.server.storage.TermFile;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies a Raft directory before Ratis opens it. Ratis truncates its log at any unreadable entry,
 * and waits forever for entries that precede the log.
 */
public final class RaftDirectoryCheck {
  static final String VOTER_FILE_NAME = "raft-meta.conf";

  private static final Logger LOGGER = LoggerFactory.getLogger(RaftDirectoryCheck.class);
  private static final Pattern SEGMENT_NAME =
      Pattern.compile("log_(?:inprogress_(\\d+)|(\\d+)-(\\d+))");

  private final Path logDirectory;
  private final Path snapshotDirectory;
  private long snapshotIndex = -1;
  private long lastLogIndex = -1;
  private long lastTerm;

  /** {@code lastIndex} is null for the segment that Ratis appends to. */
  private record Segment(Path file, long firstIndex, @Nullable Long lastIndex) {}

  private RaftDirectoryCheck(Path groupDirectory) throws IOException {
    logDirectory = Files.createDirectories(groupDirectory.resolve("current"));
    snapshotDirectory = Files.createDirectories(groupDirectory.resolve("sm"));
  }

  /**
   * Checks that the latest snapshot and the log hold every entry that was written completely, and
   * restores a lost term.
   *
   * @throws DamagedFileException if they do not
   */
  static void checkDirectory(Path directory, boolean isSingleNode) throws IOException {
    Path groupDirectory = directory.resolve(RaftLog.GROUP_ID.getUuid().toString());
    if (Files.exists(groupDirectory)) {
      var check = new RaftDirectoryCheck(groupDirectory);
      check.findLatestSnapshot();
      check.checkSegments();
      // A follower stores the voters of a snapshot before it has received all of that snapshot.
      if (isSingleNode) {
        check.checkVoterEntry();
      }
      check.restoreTerm();
    }
  }

  /** Returns whether {@code directory}, which must not be open, has no entry and no snapshot. */
  public static boolean isLogEmpty(Path directory) throws IOException {
    var check = new RaftDirectoryCheck(directory.resolve(RaftLog.GROUP_ID.getUuid().toString()));
    check.findLatestSnapshot();
    try {
      check.checkSegments();
    } catch (DamagedFileException _) {
      return false;
    }
    return check.snapshotIndex < 0 && check.lastLogIndex < 0;
  }

  private static List<Matcher> matchFileNames(Path directory, Pattern pattern) throws IOException {
    try (var files = Files.list(directory)) {
      return files
          .map(file -> pattern.matcher(file.getFileName().toString()))
          .filter(Matcher::matches)
          .toList();
    }
  }

  private void findLatestSnapshot() throws IOException {
    for (Matcher name :
        matchFileNames(snapshotDirectory, SimpleStateMachineStorage.SNAPSHOT_REGEX)) {
      lastTerm = Math.max(lastTerm, Long.parseLong(name.group(1)));
      snapshotIndex = Math.max(snapshotIndex, Long.parseLong(name.group(2)));
    }
  }

  private Segment parseSegmentName(Matcher name) {
    Path file = logDirectory.resolve(name.group());
    return name.group(1) != null
        ? new Segment(file, Long.parseLong(name.group(1)), null)
        : new Segment(file, Long.parseLong(name.group(2)), Long.valueOf(name.group(3)));
  }

  private void checkSegments() throws IOException {
    List<Segment> segments =
        matchFileNames(logDirectory, SEGMENT_NAME).stream()
            .map(this::parseSegmentName)
            .sorted(Comparator.comparingLong(Segment::firstIndex))
            .toList();
    Path openFile = null;
    for (Segment segment : segments) {
      long expectedIndex = (lastLogIndex < 0 ? snapshotIndex : lastLogIndex) + 1;
      if (segment.firstIndex() > expectedIndex) {
        throw createMissingEntriesError(expectedIndex, segment.firstIndex() - 1);
      }
      long previousIndex = lastLogIndex;
      checkEntries(segment, segment.equals(segments.getLast()));
      // Ratis deletes a segment without entries.
      if (lastLogIndex != previousIndex) {
        if (openFile != null || segment.firstIndex() <= previousIndex) {
          throw new DamagedFileException(
              segment.file(), "it does not continue the preceding segment");
        }
        openFile = segment.lastIndex() == null ? segment.file() : null;
      }
    }
  }

  private DamagedFileException createMissingEntriesError(long firstIndex, long lastIndex) {
    return new DamagedFileException(
        logDirectory,
        "entries %d to %d are missing from both the snapshots and the log"
            .formatted(firstIndex, lastIndex));
  }

  private void checkEntries(Segment segment, boolean isLast) throws IOException {
    var reader = new SegmentReader(Files.readAllBytes(segment.file()));
    long nextIndex = segment.firstIndex();
    for (LogEntryProto entry; (entry = reader.readEntry()) != null; nextIndex++) {
      if (entry.getIndex() != nextIndex) {
        throw new DamagedFileException(
            segment.file(),
            "entry %d is in place of entry %d".formatted(entry.getIndex(), nextIndex));
      }
      lastLogIndex = nextIndex;
      lastTerm = Math.max(lastTerm, entry.getTerm());
    }
    Long lastIndex = segment.lastIndex();
    if (lastIndex == null ? reader.isAtEnd() : nextIndex > lastIndex) {
      return;
    }
    int offset = reader.getOffset();
    if (!isLast
        || !(lastIndex == null ? canTruncate(reader, nextIndex) : lastIndex <= snapshotIndex)) {
      throw new DamagedFileException(
          segment.file(), "entry %d at offset %d is unreadable".formatted(nextIndex, offset));
    }
    LOGGER.warn(
        "Truncating {} at offset {}: entry {} is unfinished, or the snapshot includes the rest of the log",
        segment.file(),
        offset,
        nextIndex);
  }

  /**
   * Returns whether the entries from {@code unreadableIndex} on are unconfirmed or in the snapshot.
   */
  private boolean canTruncate(SegmentReader reader, long unreadableIndex) {
    boolean isTorn = reader.isAtTornWrite();
    LogEntryProto commitRecord = reader.skipToLastCommitRecord();
    if (commitRecord == null) {
      return isTorn;
    }
    long lastIndex = commitRecord.getIndex() - 1;
    for (LogEntryProto entry; (entry = reader.readEntry()) != null; ) {
      lastIndex = entry.getIndex();
    }
    return (isTorn && commitRecord.getMetadataEntry().getCommitIndex() < unreadableIndex)
        || (reader.isAtEnd() && lastIndex <= snapshotIndex);
  }

  /** Every start of a single node commits an entry with the voters, which this file repeats. */
  private void checkVoterEntry() throws IOException {
    Path file = logDirectory.resolve(VOTER_FILE_NAME);
    long lastIndex = Math.max(snapshotIndex, lastLogIndex);
    try {
      LogEntryProto entry =
          Files.exists(file)
              ? LogEntryProto.parseFrom(Files.readAllBytes(file))
              : LogEntryProto.getDefaultInstance();
      if (entry.hasConfigurationEntry() && entry.getIndex() > lastIndex) {
        throw createMissingEntriesError(lastIndex + 1, entry.getIndex());
      }
    } catch (InvalidProtocolBufferException e) {
      LOGGER.warn("Reading the voters from the log, because {} is malformed", file, e);
    }
  }

  /** Recovery learns the current term from the other members, as it does on an old disk. */
  private void restoreTerm() throws IOException {
    Path file = logDirectory.resolve("raft-meta");
    if (TermFile.readTerm(file).orElse(-1) < lastTerm) {
      LOGGER.warn(
          "{} is missing or damaged; restoring it with term {} of the last entry", file, lastTerm);
      TermFile.writeFile(file, RaftStorageMetadata.valueOf(lastTerm, null));
    }
  }
}
