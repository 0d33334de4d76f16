package dev.shunter.sandbox.write;

import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.data.Dataset;
import dev.shunter.sandbox.engine.Change;
import dev.shunter.sandbox.engine.WriteSession;
import dev.shunter.sandbox.engine.WriteSession.Acknowledgement;
import dev.shunter.sandbox.support.SandboxException;
import dev.shunter.sandbox.support.Tasks;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Runs every stream of commits on its own thread and connection until closed. A stream that falls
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
  private final List<CommitSource> sources = new ArrayList<>();
  private final boolean changesHotRows;
  private final ScheduleReservation reservation;
  private final RowFactory rows;
  private final SessionFactory sessions;
  private final Consumer<Commit> listener;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final CountDownLatch stopSignal = new CountDownLatch(1);

  /** Starts writers that leave the dataset's rows alone, and wait until each commit is durable. */
  public Writers(
      Sandbox sandbox, Dataset dataset, SessionFactory sessions, Consumer<Commit> listener) {
    this(
        sandbox.getWriterStateFile(),
        dataset,
        sandbox.getAddedDatasets(),
        Map.of(),
        sessions,
        listener);
  }

  /**
   * Returns after the first commit of every stream.
   *
   * @param hotKeys the values of each key column that are read most, in descending popularity.
   *     Unless it is empty, their rows are changed too, half of all commits are acknowledged before
   *     they are durable, and {@link #close} reverses all changes.
   * @param listener receives each stream's commits in order, on several threads
   */
  public Writers(
      Path stateFile,
      Dataset dataset,
      List<Dataset> addedDatasets,
      Map<String, List<Long>> hotKeys,
      SessionFactory sessions,
      Consumer<Commit> listener) {
    this.sessions = sessions;
    this.listener = listener;
    changesHotRows = !hotKeys.isEmpty();
    streams = WriteStream.listStreams(dataset.schema());
    ScheduleReservation lockedFile =
        Tasks.callStep("open " + stateFile, () -> new ScheduleReservation(stateFile));
    reservation = lockedFile;
    try {
      rows =
          Tasks.callStep(
              "sample the dataset",
              () -> new RowFactory(dataset, addedDatasets, lockedFile.getOffset()));
      Tasks.runStep("read the hot rows", () -> addSources(dataset, hotKeys));
      // In order, because the new lane refers to the new hub.
      sources.forEach(this::commitFirstChanges);
    } catch (SandboxException exception) {
      Tasks.runStep("release the writers' lock", reservation::close);
      throw exception;
    }
    long startNanos = System.nanoTime();
    sources.forEach(source -> threads.execute(() -> runStream(source, startNanos)));
  }

  /** Returns the time of the first rows that writers add to {@code datasets}. */
  public static LocalDateTime findFirstRowTime(List<Dataset> datasets) throws SQLException {
    return RowFactory.findStartTime(datasets);
  }

  public List<WriteStream> getStreams() {
    return streams;
  }

  /** Returns the first key of a commit, as a Long or a LocalDate. Commits count from 0. */
  public Object getFirstKey(WriteStream stream, long commitIndex) {
    return rows.getFirstKey(stream, commitIndex);
  }

  /** Returns the time of a commit's rows, counted from {@link #findFirstRowTime}. */
  public Duration getSchedulePosition(WriteStream stream, long commitIndex) {
    return reservation.getOffset().plus(stream.getInterval().multipliedBy(commitIndex));
  }

  /** Returns whether the backends hold changes that earlier writers did not reverse. */
  public boolean hasEarlierChanges() {
    return reservation.getOffset().isPositive();
  }

  @Override
  public synchronized void close() {
    if (stopSignal.getCount() == 0) {
      return;
    }
    stopSignal.countDown();
    threads.close();
    try {
      if (changesHotRows) {
        Tasks.runConcurrently(
            "restore the dataset's rows",
            sources.stream().map(CommitSource::getBackend).distinct().toList(),
            this::reverseChanges);
        Tasks.runStep("release the writers' keys", reservation::releaseCommits);
      }
    } finally {
      Tasks.runStep("release the writers' lock", reservation::close);
    }
  }

  private void addSources(Dataset dataset, Map<String, List<Long>> hotKeys) throws SQLException {
    streams.forEach(stream -> sources.add(new AppendSource(stream, rows, reservation)));
    for (HotRowStream stream : HotRowStream.values()) {
      List<Long> keys = hotKeys.get(stream.keyColumn);
      if (keys != null && dataset.schema().backends().containsKey(stream.getBackend())) {
        var source = new HotRowSource(stream, dataset, keys);
        if (source.hasEnoughKeys()) {
          sources.add(source);
        } else {
          System.err.println("warning: the dataset has too few hot rows for " + source.getLabel());
        }
      }
    }
  }

  private void reverseChanges(String backend) throws Exception {
    try (WriteSession session = sessions.openSession(backend)) {
      for (CommitSource source : sources.reversed()) {
        if (source.getBackend().equals(backend)) {
          session.commitChanges(source.createReversal(), Acknowledgement.DURABLE);
        }
      }
    }
  }

  private void commitFirstChanges(CommitSource source) {
    Tasks.runStep(
        "write " + source.getLabel() + " to " + source.getBackend(),
        () -> {
          try (WriteSession session = sessions.openSession(source.getBackend())) {
            commitNextChanges(session, source, Acknowledgement.DURABLE, System.nanoTime());
          }
        });
  }

  private void runStream(CommitSource source, long startNanos) {
    RandomGenerator random = new SplittableRandom(source.getLabel().hashCode());
    long scheduledNanos = startNanos + drawGapNanos(source, random);
    do {
      try (WriteSession session = sessions.openSession(source.getBackend())) {
        for (; waitUntil(scheduledNanos); scheduledNanos += drawGapNanos(source, random)) {
          Acknowledgement acknowledgement =
              changesHotRows && random.nextBoolean()
                  ? Acknowledgement.IN_MEMORY
                  : Acknowledgement.DURABLE;
          commitNextChanges(session, source, acknowledgement, scheduledNanos);
        }
      } catch (Exception exception) {
        listener.accept(
            new Commit(
                source.getLabel(),
                source.getBackend(),
                List.of(),
                scheduledNanos,
                scheduledNanos,
                System.nanoTime(),
                exception.toString()));
        scheduledNanos = System.nanoTime() + drawGapNanos(source, random);
      }
    } while (waitUntil(scheduledNanos));
  }

  private void commitNextChanges(
      WriteSession session,
      CommitSource source,
      Acknowledgement acknowledgement,
      long scheduledNanos)
      throws Exception {
    List<Change> changes = source.createChanges();
    long commitNanos = System.nanoTime();
    session.commitChanges(changes, acknowledgement);
    listener.accept(
        new Commit(
            source.getLabel(),
            source.getBackend(),
            changes,
            scheduledNanos,
            commitNanos,
            System.nanoTime(),
            null));
  }

  /** Transactions arrive at random, and batch jobs periodically. */
  private static long drawGapNanos(CommitSource source, RandomGenerator random) {
    boolean isBatchJob = source.getInterval().toSeconds() >= 1;
    return (long) (source.getInterval().toNanos() * (isBatchJob ? 1 : random.nextExponential()));
  }

  /** Returns false if the writers are closed before {@code deadlineNanos}. */
  private boolean waitUntil(long deadlineNanos) {
    return !Tasks.callStep(
        "wait for the next commit",
        () -> stopSignal.await(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS));
  }
}
