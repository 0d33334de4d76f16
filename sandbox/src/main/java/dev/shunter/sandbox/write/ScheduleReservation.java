package dev.shunter.sandbox.write;

import dev.shunter.sandbox.support.SandboxException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Duration;

/**
 * A locked file with the seconds of the write schedule that are reserved. Keys derive from the
 * position in the schedule, so later writers continue behind it, also after a kill.
 */
final class ScheduleReservation implements AutoCloseable {
  /** A multiple of every stream's interval. */
  private static final int STEP_SECONDS = 10;

  private final RandomAccessFile file;
  private final long offsetSeconds;
  private long reservedSeconds;

  ScheduleReservation(Path path) throws IOException {
    file = new RandomAccessFile(path.toFile(), "rw");
    if (file.getChannel().tryLock() == null) {
      file.close();
      throw new SandboxException(
          "another process already writes to the sandbox in " + path.getParent());
    }
    offsetSeconds = file.length() == 0 ? 0 : file.readLong();
  }

  /** Returns what earlier writers reserved. */
  Duration getOffset() {
    return Duration.ofSeconds(offsetSeconds);
  }

  /** Reserves the keys of a commit that is scheduled {@code elapsed} after the offset. */
  synchronized void reserveCommit(Duration elapsed) throws IOException {
    while (reservedSeconds <= elapsed.toSeconds()) {
      reservedSeconds += STEP_SECONDS;
      file.seek(0);
      file.writeLong(offsetSeconds + reservedSeconds);
    }
  }

  /** Frees this reservation's keys, after their rows were deleted. */
  synchronized void releaseCommits() throws IOException {
    reservedSeconds = 0;
    file.seek(0);
    file.writeLong(offsetSeconds);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
