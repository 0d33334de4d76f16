package dev.shunter.sandbox.write;

import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.SandboxException;
import dev.shunter.sandbox.data.Dataset;
import dev.shunter.sandbox.engine.TableRows;
import dev.shunter.sandbox.engine.WriteSession;
import dev.shunter.sandbox.support.Tasks;
import java.sql.SQLException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Runs every {@link WriteStream} on its own thread and connection until closed. A stream that falls
 * behind its schedule commits without pauses. After a failed commit it reconnects and continues
 * with the next one.
 */
public final class Writers implements AutoCloseable {
  /** Connects to the server that holds a backend's tables. */
  @FunctionalInterface
  public interface SessionFactory {
    WriteSession openSession(String backend) throws SQLException;
  }

  private final List<WriteStream> streams;
  private final ScheduleReservation reservation;
  private final RowFactory rows;
  private final SessionFactory sessions;
  private final Consumer<Commit> listener;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final CountDownLatch stopSignal = new CountDownLatch(1);
  private final long startNanos;

  /**
   * Returns after the first commit of every stream.
   *
   * @param dataset the initial rows of {@code sandbox}
   * @param listener receives each stream's commits in order, on several threads
   */
  public Writers(
      Sandbox sandbox, Dataset dataset, SessionFactory sessions, Consumer<Commit> listener) {
    this.sessions = sessions;
    this.listener = listener;
    streams = WriteStream.listStreams(dataset.schema());
    ScheduleReservation lockedFile =
        Tasks.callStep(
            "open " + sandbox.getWriterStateFile(),
            () -> new ScheduleReservation(sandbox.getWriterStateFile()));
    reservation = lockedFile;
    try {
      rows =
          Tasks.callStep(
              "sample the dataset",
              () -> new RowFactory(dataset, sandbox.getAddedDatasets(), lockedFile.getOffset()));
      // In order, because the new lane refers to the new hub.
      for (WriteStream stream : streams) {
        Tasks.runStep(
            "write to " + stream.getTableName(),
            () -> {
              try (WriteSession session = sessions.openSession(stream.getBackend())) {
                commitRows(session, stream, 0, System.nanoTime());
              }
            });
      }
    } catch (SandboxException exception) {
      Tasks.runStep("release the writers' lock", reservation::close);
      throw exception;
    }
    startNanos = System.nanoTime();
    streams.forEach(stream -> threads.execute(() -> runStream(stream)));
  }

  public List<WriteStream> getStreams() {
    return streams;
  }

  /** Returns the first key of a commit, as a Long or a LocalDate. Commits count from 0. */
  public Object getFirstKey(WriteStream stream, long commitIndex) {
    return rows.getFirstKey(stream, commitIndex);
  }

  @Override
  public void close() {
    stopSignal.countDown();
    threads.close();
    Tasks.runStep("release the writers' lock", reservation::close);
  }

  private void runStream(WriteStream stream) {
    RandomGenerator random = new SplittableRandom(stream.name().hashCode());
    long scheduledNanos = startNanos + stream.drawGapNanos(random);
    long commitIndex = 1;
    do {
      try (WriteSession session = sessions.openSession(stream.getBackend())) {
        for (; waitUntil(scheduledNanos); scheduledNanos += stream.drawGapNanos(random)) {
          commitRows(session, stream, commitIndex++, scheduledNanos);
        }
      } catch (Exception exception) {
        listener.accept(
            new Commit(
                stream, scheduledNanos, scheduledNanos, System.nanoTime(), exception.toString()));
        scheduledNanos = System.nanoTime() + stream.drawGapNanos(random);
      }
    } while (waitUntil(scheduledNanos));
  }

  private void commitRows(
      WriteSession session, WriteStream stream, long commitIndex, long scheduledNanos)
      throws Exception {
    reservation.reserveCommit(stream.getInterval().multipliedBy(commitIndex));
    List<TableRows> batches = rows.createRows(stream, commitIndex);
    long commitNanos = System.nanoTime();
    if (commitIndex > 0 && stream.getUpdatedColumn() instanceof String columnName) {
      session.updateRow(batches.getFirst(), columnName);
    } else {
      session.insertRows(batches);
    }
    listener.accept(new Commit(stream, scheduledNanos, commitNanos, System.nanoTime(), null));
  }

  /** Returns false if the writers are closed before {@code deadlineNanos}. */
  private boolean waitUntil(long deadlineNanos) {
    return !Tasks.callStep(
        "wait for the next commit",
        () -> stopSignal.await(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS));
  }
}
