package dev.shunter.server.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Bytes;
import dev.shunter.configuration.ConfigurationException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.peers.FileThread;
import dev.shunter.server.session.StatementOutcome;
import java.io.FileNotFoundException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One JSON line per statement. The line is written before the result is sent, so a crash of the
 * process loses none. Rotated files are never deleted: retention is the operator's decision.
 *
 * <p>A logging framework's appender does not serve here, because it hides failed writes.
 */
public final class AuditLog implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(AuditLog.class);
  private static final DateTimeFormatter ROTATION_SUFFIX =
      DateTimeFormatter.ofPattern(".uuuu-MM-dd.HHmmss").withZone(ZoneOffset.UTC);
  private static final Duration ROTATION_RETRY_INTERVAL = Duration.ofMinutes(10);
  private static final int WRITE_TIMEOUT_SECONDS = 5;
  private static final int FORMAT_VERSION = 1;
  private static final long ROTATION_BYTE_COUNT = 1L << 30;

  private final Path file;
  private final String nodeName;

  /** The first failed write since the last successful one, or null. */
  private volatile @Nullable Instant failureTime;

  /** The only thread that uses the fields below, after the constructor. */
  private final FileThread fileThread = new FileThread("audit-log", WRITE_TIMEOUT_SECONDS);

  private @Nullable FileOutputStream output;

  /** Identifies the open file, which another program may rename. */
  private @Nullable Object fileKey;

  /** Whether the open file ends with a line that a crash has truncated. */
  private boolean needsLineBreak;

  private Instant nextRotationTime = Instant.EPOCH;
  private LocalDate fileDate = LocalDate.now(ZoneOffset.UTC);

  public AuditLog(Path file, String nodeName) {
    this.file = file.toAbsolutePath();
    this.nodeName = nodeName;
    try {
      openFile();
    } catch (IOException failure) {
      throw new ConfigurationException("log.audit_file: cannot write " + failure.getMessage());
    }
  }

  /**
   * Appends the line of a statement.
   *
   * @throws SqlException 58030 if it cannot be written; the statement's result must then be dropped
   */
  public void recordOutcome(StatementOutcome outcome) {
    try {
      byte[] line = (formatOutcome(outcome) + "\n").getBytes(UTF_8);
      fileThread.runOperation(() -> appendLine(line));
      failureTime = null;
    } catch (IOException failure) {
      if (failureTime == null) {
        failureTime = Instant.now();
      }
      throw new SqlException(
          SqlState.IO_ERROR, "could not write the audit log: " + failure.getMessage(), failure);
    }
  }

  /**
   * Returns why statements fail, if the latest write has failed and a test write fails too. The
   * line of the test write marks the gap in the file.
   */
  public Optional<String> findWriteFailure() {
    if (failureTime instanceof Instant time) {
      String text = "-- the audit log could not be written since " + time;
      try {
        recordOutcome(
            new StatementOutcome(
                "", null, "", 0, text, null, true, false, 0, 0, SqlState.IO_ERROR, null));
      } catch (SqlException _) {
        return Optional.of("log.audit_file cannot be written on node " + nodeName);
      }
    }
    return Optional.empty();
  }

  @Override
  public void close() throws IOException {
    try (fileThread) {
      fileThread.runOperation(this::closeFile);
    }
  }

  private void closeFile() throws IOException {
    FileOutputStream closing = output;
    output = null;
    if (closing != null) {
      closing.close();
    }
  }

  private String formatOutcome(StatementOutcome outcome) {
    ObjectNode line =
        JsonNodeFactory.instance
            .objectNode()
            .put("format_version", FORMAT_VERSION)
            .put("time", Instant.now().toString())
            .put("node", nodeName)
            .put("user", outcome.user())
            .put("client_address", outcome.clientAddress())
            .put("pid", outcome.processId())
            .put("statement", outcome.text())
            .put("sqlstate", outcome.isFinished() ? formatState(outcome.errorState()) : null)
            .put("row_count", outcome.rowCount())
            .put("elapsed_ms", outcome.elapsedNanos() / 1000 / 1000.0)
            .put("observation_id", outcome.observationId());
    if (outcome.role() != null) {
      line.put("role", outcome.role());
    }
    if (outcome.preparedText() != null) {
      line.put("prepared_statement", outcome.preparedText());
    }
    return line.toString();
  }

  private static String formatState(@Nullable SqlState errorState) {
    return errorState == null ? "00000" : errorState.getCode();
  }

  private void appendLine(byte[] line) throws IOException {
    BasicFileAttributes attributes = readAttributes();
    FileOutputStream target = output;
    if (target == null || !Objects.equals(attributes.fileKey(), fileKey)) {
      target = openFile();
    }
    long length = attributes.size();
    if ((length >= ROTATION_BYTE_COUNT || !fileDate.equals(LocalDate.now(ZoneOffset.UTC)))
        && attributes.isRegularFile()
        && tryRotateFile(attributes.lastModifiedTime().toInstant())) {
      target = openFile();
      length = 0;
    }
    try {
      target.write(needsLineBreak ? Bytes.concat(new byte[] {'\n'}, line) : line);
      needsLineBreak = false;
    } catch (IOException failure) {
      // A full disk can take a part of the line.
      try {
        target.getChannel().truncate(length);
      } finally {
        closeFile();
      }
      throw failure;
    }
  }

  /** Creates the file if it is missing. Another program can rename it again at once. */
  private BasicFileAttributes readAttributes() throws IOException {
    while (true) {
      try {
        return Files.readAttributes(file, BasicFileAttributes.class);
      } catch (NoSuchFileException _) {
        Files.createDirectories(requireNonNull(file.getParent()));
        new FileOutputStream(file.toFile(), true).close();
      }
    }
  }

  private FileOutputStream openFile() throws IOException {
    closeFile();
    BasicFileAttributes attributes = readAttributes();
    boolean hasTruncatedLine = endsWithinLine();
    FileOutputStream opened = new FileOutputStream(file.toFile(), true);
    if (!tryLock(opened)) {
      opened.close();
      throw new IOException(file + " (another planner writes it)");
    }
    output = opened;
    fileKey = attributes.fileKey();
    needsLineBreak = hasTruncatedLine;
    Instant modificationTime =
        attributes.size() == 0 ? Instant.now() : attributes.lastModifiedTime().toInstant();
    fileDate = LocalDate.ofInstant(modificationTime, ZoneOffset.UTC);
    return opened;
  }

  /** Must precede the lock, which closing any descriptor of the file releases. */
  private boolean endsWithinLine() throws IOException {
    if (file.toFile().length() == 0) {
      return false;
    }
    try (RandomAccessFile input = new RandomAccessFile(file.toFile(), "r")) {
      input.seek(Math.max(0, input.length() - 1));
      int lastByte = input.read();
      return lastByte >= 0 && lastByte != '\n';
    } catch (FileNotFoundException _) {
      // The file is write-only, or was renamed.
      return false;
    }
  }

  private static boolean tryLock(FileOutputStream stream) throws IOException {
    try {
      return stream.getChannel().tryLock() != null;
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }

  /** Renames the file after its last line's time, so that no name recurs once a file is moved. */
  private boolean tryRotateFile(Instant modificationTime) {
    if (Instant.now().isBefore(nextRotationTime)) {
      return false;
    }
    try {
      String suffix = ROTATION_SUFFIX.format(modificationTime);
      Path target = file.toRealPath();
      Files.move(target, target.resolveSibling(target.getFileName() + suffix));
      return true;
    } catch (IOException failure) {
      LOGGER.warn("Cannot rotate the audit log, so it keeps growing: {}", failure.toString());
      nextRotationTime = Instant.now().plus(ROTATION_RETRY_INTERVAL);
      return false;
    }
  }
}
