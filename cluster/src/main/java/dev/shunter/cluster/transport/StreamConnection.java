package dev.shunter.cluster.transport;

import dev.shunter.cluster.MemberStream;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.timeout.IdleState;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * One {@link MemberStream}. It queues messages until {@link #attachChannel} has given it an
 * authenticated connection. A frame is a {@link FrameKind} and a part of a message.
 */
final class StreamConnection extends SimpleChannelInboundHandler<ByteBuf> implements MemberStream {
  private static final Logger LOGGER = LoggerFactory.getLogger(StreamConnection.class);
  private static final long KEEP_ALIVE_MILLIS = 50;
  private static final long READ_TIMEOUT_MILLIS = 10_000;
  private static final int MAXIMUM_PART_LENGTH = 128 << 10;
  private static final WriteBufferWaterMark BUFFER_LIMITS =
      new WriteBufferWaterMark(256 << 10, 512 << 10);
  private static final FrameKind[] FRAME_KINDS = FrameKind.values();
  private static final byte[] NO_BYTES = {};

  private enum FrameKind {
    KEEP_ALIVE,
    PART,
    LAST_PART
  }

  private final String peerName;
  private final EventLoopGroup group;

  /** Messages, and the actions of {@link #whenDrained}. */
  private final Queue<Object> queue = new ConcurrentLinkedQueue<>();

  private final AtomicLong queuedByteCount = new AtomicLong();
  private final AtomicBoolean isWriteScheduled = new AtomicBoolean();
  private final AtomicBoolean isCloseReported = new AtomicBoolean();
  private final Receiver receiver;
  private volatile @Nullable Channel channel;
  private volatile boolean isRegistered;
  private volatile boolean isPeerRegistered;
  private volatile boolean isClosed;
  private volatile long lastReceiveNanos = System.nanoTime();
  private @Nullable ByteArrayOutputStream receivedParts;
  private int writtenByteCount;

  /** {@code group} runs the receiver that {@code service} creates. */
  StreamConnection(
      String peerName, EventLoopGroup group, Function<MemberStream, Receiver> service) {
    this.peerName = peerName;
    this.group = group;
    receiver = service.apply(this);
  }

  /**
   * Moves {@code newChannel} from the thread of the replication protocol to this stream's. No frame
   * may pass during a move, so messages wait until both ends have sent a keep-alive.
   */
  void attachChannel(Channel newChannel) {
    channel = newChannel;
    newChannel.pipeline().remove(IdleStateHandler.class);
    newChannel.config().setWriteBufferWaterMark(BUFFER_LIMITS);
    newChannel
        .deregister()
        .addListener(
            _ ->
                group
                    .register(newChannel)
                    .addListener(result -> finishRegistration(newChannel, result.isSuccess())));
  }

  /** Reports the close to the receiver, once. */
  void reportClose() {
    isClosed = true;
    queue.clear();
    if (isCloseReported.compareAndSet(false, true)) {
      receiver.handleClose();
    }
  }

  @Override
  public String getPeerName() {
    return peerName;
  }

  @Override
  public void sendMessage(byte[] message) {
    queuedByteCount.addAndGet(message.length);
    enqueueItem(message);
  }

  @Override
  public long getQueuedByteCount() {
    return queuedByteCount.get();
  }

  @Override
  public void whenDrained(Runnable action) {
    enqueueItem(action);
  }

  @Override
  public long getSilenceNanos() {
    return System.nanoTime() - lastReceiveNanos;
  }

  @Override
  public void close() {
    isClosed = true;
    scheduleWrite();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    if (!frame.isReadable() || isClosed) {
      return;
    }
    lastReceiveNanos = System.nanoTime();
    FrameKind kind = FRAME_KINDS[frame.readByte()];
    if (kind == FrameKind.KEEP_ALIVE) {
      if (!isPeerRegistered) {
        isPeerRegistered = true;
        scheduleWrite();
      }
      return;
    }
    byte[] part = ByteBufUtil.getBytes(frame);
    if (kind == FrameKind.LAST_PART && receivedParts == null) {
      receiver.receiveMessage(part);
      return;
    }
    ByteArrayOutputStream parts =
        receivedParts == null ? new ByteArrayOutputStream() : receivedParts;
    parts.writeBytes(part);
    receivedParts = kind == FrameKind.PART ? parts : null;
    if (kind == FrameKind.LAST_PART) {
      receiver.receiveMessage(parts.toByteArray());
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (context.channel().isWritable()) {
      scheduleWrite();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent idle) {
      if (idle.state() != IdleState.WRITER_IDLE) {
        context.close();
      } else if (context.channel().isWritable()) {
        sendKeepAlive(context.channel());
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    reportClose();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOGGER
        .atLevel(cause instanceof IOException ? Level.DEBUG : Level.WARN)
        .setCause(cause)
        .log("Closing a stream with member {}", peerName);
    isClosed = true;
    context.close();
  }

  private void finishRegistration(Channel moved, boolean isSuccess) {
    if (!isSuccess || !moved.isActive()) {
      reportClose();
      return;
    }
    moved
        .pipeline()
        .addFirst(
            new IdleStateHandler(READ_TIMEOUT_MILLIS, KEEP_ALIVE_MILLIS, 0, TimeUnit.MILLISECONDS));
    sendKeepAlive(moved);
    isRegistered = true;
    scheduleWrite();
  }

  private void enqueueItem(Object item) {
    if (!isClosed) {
      queue.add(item);
      scheduleWrite();
    }
  }

  private void scheduleWrite() {
    if (isRegistered
        && channel instanceof Channel open
        && isWriteScheduled.compareAndSet(false, true)) {
      try {
        open.eventLoop().execute(() -> writeQueue(open));
      } catch (RejectedExecutionException _) {
        // The shutdown of the thread closes the channel.
        isClosed = true;
      }
    }
  }

  private void writeQueue(Channel open) {
    isWriteScheduled.set(false);
    if (isClosed) {
      open.close();
      return;
    }
    while (isPeerRegistered && open.isWritable() && queue.peek() instanceof Object item) {
      if (item instanceof byte[] message) {
        writePart(open, message);
      } else {
        queue.poll();
        ((Runnable) item).run();
      }
    }
    open.flush();
  }

  private void writePart(Channel open, byte[] message) {
    int offset = writtenByteCount;
    int length = Math.min(MAXIMUM_PART_LENGTH, message.length - offset);
    boolean isLast = offset + length == message.length;
    writtenByteCount = isLast ? 0 : offset + length;
    if (isLast) {
      queue.poll();
    }
    queuedByteCount.addAndGet(-length);
    writeFrame(open, isLast ? FrameKind.LAST_PART : FrameKind.PART, message, offset, length);
  }

  private static void sendKeepAlive(Channel open) {
    writeFrame(open, FrameKind.KEEP_ALIVE, NO_BYTES, 0, 0);
    open.flush();
  }

  /** {@link IdleStateHandler} observes a write through its promise, so that cannot be void. */
  private static void writeFrame(
      Channel open, FrameKind kind, byte[] bytes, int offset, int length) {
    open.write(
        open.alloc()
            .ioBuffer(Integer.BYTES + 1 + length)
            .writeInt(1 + length)
            .writeByte(kind.ordinal())
            .writeBytes(bytes, offset, length));
  }
}
