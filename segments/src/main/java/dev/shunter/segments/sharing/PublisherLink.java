package dev.shunter.segments.sharing;

import dev.shunter.segments.replication.Replica;
import dev.shunter.segments.sharing.RemotePublisher.Phase;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link Replica} connected to another planner's publisher, and detects its failure. It
 * counts ticks instead of time, so that a pause of this process blames no publisher. Not
 * thread-safe.
 */
final class PublisherLink {
  /** Three missed keep-alives. */
  private static final long SILENCE_NANOS = Duration.ofMillis(150).toNanos();

  private static final int SILENT_TICK_LIMIT = countTicks(Duration.ofMillis(600));
  private static final int HANDSHAKE_TICK_LIMIT = countTicks(Duration.ofSeconds(3));

  /** A publisher refuses a request after two barriers' timeouts. */
  private static final int UNANSWERED_TICK_LIMIT = countTicks(Duration.ofMillis(4500));

  /** Queries wait for a failover, since all their statements would overload the backend. */
  private static final int WAITING_TICK_LIMIT = countTicks(Duration.ofMillis(1500));

  /** Nothing removes the revoked or deleted rows of a replica that has no stream. */
  private static final int RETENTION_TICK_LIMIT = countTicks(Duration.ofMinutes(1));

  private static final int LONGEST_RETRY_TICK_COUNT = countTicks(Duration.ofSeconds(2));

  private final StreamContext context;
  private final Replica replica;
  private @Nullable String publisherName;
  private @Nullable RemotePublisher stream;
  private boolean isServed;
  private long answerCount;
  private int streamTickCount;
  private int silentTickCount;
  private int unansweredTickCount;
  private int disconnectedTickCount;
  private int retryTickCount;

  PublisherLink(StreamContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
  }

  /** Returns false once the publisher has refused a stream, or is silent, or does not answer. */
  boolean isServed() {
    return isServed;
  }

  /** Tests whether a working publisher has yet to send the first version of a table. */
  boolean isCatchingUp() {
    return isServed && stream != null && !stream.hasAllTables();
  }

  /** Follows the planner {@code name} from now on, or none. */
  void setPublisher(@Nullable String name) {
    if (stream != null) {
      stream.closeStream();
    }
    publisherName = name;
    stream = null;
    isServed = name != null;
    retryTickCount = 0;
    if (name == null) {
      disconnectedTickCount = 0;
    } else {
      openStream(name);
    }
  }

  void runTick() {
    if (!(stream instanceof RemotePublisher current) || publisherName == null) {
      return;
    }
    streamTickCount++;
    boolean isSilent = current.getSilenceNanos() > SILENCE_NANOS;
    boolean isConnected = current.getPhase() == Phase.SYNCHRONIZED && !current.isClosed();
    disconnectedTickCount = isConnected && !isSilent ? 0 : disconnectedTickCount + 1;
    if (current.isClosed()) {
      // A publisher also closes the stream of a slow replica, so only the next stream decides.
      isServed &= current.getPhase() != Phase.CONNECTING;
      retryStream(publisherName);
    } else {
      checkStream(current, isSilent);
    }
    if (disconnectedTickCount > WAITING_TICK_LIMIT) {
      if (isConnected) {
        current.closeStream();
      }
      current.runUnlessConnected(
          disconnectedTickCount > RETENTION_TICK_LIMIT
              ? replica::dropVersions
              : replica::disconnectPublisher);
    }
  }

  private void checkStream(RemotePublisher current, boolean isSilent) {
    silentTickCount = isSilent ? silentTickCount + 1 : 0;
    boolean isAnswering = !current.isAwaitingAnswer() || current.getAnswerCount() != answerCount;
    unansweredTickCount = isAnswering ? 0 : unansweredTickCount + 1;
    answerCount = current.getAnswerCount();
    if (current.getPhase() == Phase.CONNECTING) {
      isServed &= streamTickCount < HANDSHAKE_TICK_LIMIT;
    } else if (unansweredTickCount > UNANSWERED_TICK_LIMIT) {
      isServed = false;
      replica.refuseRequests();
    } else {
      isServed = silentTickCount < SILENT_TICK_LIMIT;
      current.requestSkippedTables();
    }
  }

  /** The delay grows while streams are short-lived. */
  private void retryStream(String name) {
    if (streamTickCount > retryTickCount) {
      retryTickCount =
          streamTickCount > 2 * LONGEST_RETRY_TICK_COUNT
              ? 0
              : Math.clamp(2L * retryTickCount, 1, LONGEST_RETRY_TICK_COUNT);
      openStream(name);
    }
  }

  private void openStream(String name) {
    stream = new RemotePublisher(context, replica, name);
    stream.sendHello();
    streamTickCount = 0;
    silentTickCount = 0;
    unansweredTickCount = 0;
  }

  private static int countTicks(Duration duration) {
    return Math.toIntExact(duration.dividedBy(CopySharing.TICK));
  }
}
