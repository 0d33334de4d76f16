package dev.shunter.segments.sharing;

import dev.shunter.segments.network.PeerStream;
import dev.shunter.segments.table.TaskScheduler;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The frames for one replica. A small one passes to the stream on the calling thread. A large one
 * is encoded by a task, only as fast as the replica reads it. The queue closes the stream of a
 * replica that falls too far behind, which then fetches the latest versions. Thread-safe.
 */
final class SendQueue {
  static final int MAXIMUM_ENTRY_COUNT = 20_000;

  private static final Logger LOGGER = LoggerFactory.getLogger(SendQueue.class);
  private static final int PART_BYTE_COUNT = 120 << 10;
  private static final long STREAM_BYTE_LIMIT = 2 << 20;

  /** Bounds the replaced chunks that entries retain. */
  private static final long MAXIMUM_AGE_NANOS = Duration.ofSeconds(30).toNanos();

  private interface Sending {
    void sendFrames() throws IOException;
  }

  private record Entry(Sending sending, long queuedNanos) {}

  private final PeerStream stream;
  private final TaskScheduler scheduler;
  private final Queue<Entry> entries = new ArrayDeque<>();
  private CompletableFuture<Boolean> drainSignal = new CompletableFuture<>();
  private boolean hasTask;
  private boolean isClosed;

  SendQueue(PeerStream stream, TaskScheduler scheduler) {
    this.stream = stream;
    this.scheduler = scheduler;
  }

  synchronized void sendFrame(byte[] frame) {
    if (hasTask || stream.getQueuedByteCount() > STREAM_BYTE_LIMIT) {
      addEntry(() -> sendWhenWritable(frame));
    } else {
      stream.sendMessage(frame);
    }
  }

  synchronized void sendLargeMessage(Frame.Content content) {
    addEntry(
        () -> {
          PartOutput parts = new PartOutput();
          content.writeTo(new DataOutputStream(parts));
          parts.sendPart(Frame.MESSAGE);
        });
  }

  synchronized void closeStream() {
    isClosed = true;
    entries.clear();
    stream.close();
    drainSignal.complete(false);
  }

  private void addEntry(Sending sending) {
    if (isClosed) {
      return;
    }
    long nowNanos = scheduler.getNanos();
    if (entries.size() >= MAXIMUM_ENTRY_COUNT
        || (entries.peek() instanceof Entry oldest
            && nowNanos - oldest.queuedNanos > MAXIMUM_AGE_NANOS)) {
      LOGGER.info("Disconnecting the replica on {}, which is too slow", stream.getPeerName());
      closeStream();
      return;
    }
    entries.add(new Entry(sending, nowNanos));
    if (!hasTask) {
      hasTask = true;
      scheduler.startTask(this::sendEntries);
    }
  }

  private void sendEntries() {
    try {
      while (takeEntry() instanceof Entry entry) {
        entry.sending.sendFrames();
      }
    } catch (IOException | RuntimeException | Error failure) {
      synchronized (this) {
        if (!isClosed) {
          LOGGER.warn("Could not send a version to {}", stream.getPeerName(), failure);
        }
        closeStream();
      }
    }
  }

  private synchronized @Nullable Entry takeEntry() {
    hasTask = !entries.isEmpty();
    return entries.poll();
  }

  private void sendWhenWritable(byte[] frame) throws IOException {
    if (stream.getQueuedByteCount() > STREAM_BYTE_LIMIT) {
      CompletableFuture<Boolean> signal = new CompletableFuture<>();
      synchronized (this) {
        drainSignal = signal;
        if (isClosed) {
          signal.complete(false);
        }
      }
      stream.whenDrained(() -> signal.complete(true));
      scheduler.waitForSignal(signal);
      if (!signal.join()) {
        throw new IOException("the stream has closed");
      }
    }
    stream.sendMessage(frame);
  }

  private final class PartOutput extends OutputStream {
    private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();

    PartOutput() {
      buffer.write(0);
    }

    @Override
    public void write(int value) throws IOException {
      buffer.write(value);
      sendFullPart();
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      buffer.write(bytes, offset, length);
      sendFullPart();
    }

    void sendPart(Frame kind) throws IOException {
      byte[] frame = buffer.toByteArray();
      frame[0] = kind.encodeEmpty()[0];
      buffer.reset();
      buffer.write(0);
      sendWhenWritable(frame);
    }

    private void sendFullPart() throws IOException {
      if (buffer.size() >= PART_BYTE_COUNT) {
        sendPart(Frame.PART);
      }
    }
  }
}
