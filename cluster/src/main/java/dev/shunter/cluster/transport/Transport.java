package dev.shunter.cluster.transport;

import dev.shunter.cluster.Member;
import dev.shunter.cluster.MemberStream;
import dev.shunter.cluster.TlsFiles;
import dev.shunter.cluster.protocol.Message;
import dev.shunter.cluster.protocol.Message.CallRequest;
import dev.shunter.cluster.protocol.Message.CallResponse;
import dev.shunter.cluster.protocol.Message.Hello;
import dev.shunter.cluster.protocol.Message.Relayed;
import dev.shunter.cluster.protocol.Message.Status;
import dev.shunter.cluster.protocol.Message.StreamHello;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.SocketException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * At-most-once messages between named nodes over TCP. Its one thread also runs the protocol, and
 * every method without a note to the contrary must be called on it.
 */
public final class Transport implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Transport.class);

  private static final int MAXIMUM_FRAME_SIZE = 32 << 20;
  private static final int CONNECT_TIMEOUT_MILLIS = 2000;
  private static final int READ_TIMEOUT_SECONDS = 10;
  private static final int KEEP_ALIVE_SECONDS = 2;

  /** Need not be short, because a node that starts dials its peers itself. */
  private static final Duration REDIAL_DELAY = Duration.ofSeconds(1);

  private static final Duration REDIAL_DELAY_AFTER_REJECTION = Duration.ofSeconds(3);

  /** Bounds the memory that a paused peer holds; further messages to it are dropped. */
  private static final WriteBufferWaterMark QUEUE_LIMITS =
      new WriteBufferWaterMark(1 << 20, 4 << 20);

  private final String localName;
  private final long processId;
  private final @Nullable TlsContexts tls;
  private final @Nullable Set<Long> peerUserIds;
  private final Listener listener;
  private final EventLoopGroup group;
  private final EventLoop loop;
  private final Map<String, List<Connection>> connections = new HashMap<>();
  private final Map<String, Dial> dials = new HashMap<>();
  private final Map<String, Member> addresses = new HashMap<>();
  private final StreamServices streamServices = new StreamServices();

  /** Receives events on the transport's thread. */
  public interface Listener {
    void handleMessage(String sender, Message message);

    /** Reports that the last connection to one process of {@code peer} has closed. */
    void handleDisconnect(String peer);

    /** Reports that the beginning of a message has arrived, and the rest has not. */
    default void handlePartialMessage(String peer) {}

    /** Only heartbeats pass to and from a process for which this returns false. */
    default boolean isCurrentProcess(String peer, long processId) {
      return true;
    }
  }

  /** An outgoing connection attempt, which completes with the peer's {@link Hello}. */
  private record Dial(
      Member member, CompletableFuture<Void> result, @Nullable StreamRequest streamRequest) {}

  private record StreamRequest(String service, StreamConnection stream) {}

  /** See {@link dev.shunter.cluster.ClusterOptions#peerUserIds}. */
  public Transport(
      String localName,
      long processId,
      @Nullable TlsFiles tlsFiles,
      @Nullable Set<Long> peerUserIds,
      Listener listener)
      throws IOException {
    this.localName = localName;
    this.processId = processId;
    this.tls = tlsFiles == null ? null : TlsContexts.load(tlsFiles);
    this.peerUserIds = tlsFiles == null ? peerUserIds : null;
    this.listener = listener;
    group =
        new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory("cluster-" + localName, true), NioIoHandler.newFactory());
    loop = group.next();
  }

  /**
   * Runs {@code task} on the transport's thread; returns false after {@link #close}. Thread-safe.
   */
  public boolean executeTask(Runnable task) {
    try {
      loop.execute(task);
      return true;
    } catch (RejectedExecutionException _) {
      return false;
    }
  }

  /** Returns an action that cancels the task. */
  public Runnable scheduleTask(long delayNanos, Runnable task) {
    if (loop.isShuttingDown()) {
      return () -> {};
    }
    var scheduled = loop.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
    return () -> scheduled.cancel(false);
  }

  /** Binds the member's address, and returns the port. Blocks, so it needs another thread. */
  public int listen(Member member) throws IOException {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(group)
            .channel(NioServerSocketChannel.class)
            .childHandler(createInitializer(null))
            .bind(resolveAddress(member))
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen for members on %s:%d: %s"
              .formatted(member.host(), member.port(), binding.cause().getMessage()),
          binding.cause());
    }
    return ((InetSocketAddress) binding.channel().localAddress()).getPort();
  }

  /** Resolves a member's address, which must be a loopback address without TLS. Blocks. */
  public InetSocketAddress resolveAddress(Member member) throws IOException {
    InetAddress address = InetAddress.getByName(member.host());
    if (tls == null && !address.isLoopbackAddress()) {
      throw new IOException(
          "cluster.tls is required, because host %s of member %s is not a loopback address"
              .formatted(member.host(), member.name()));
    }
    return new InetSocketAddress(address, member.port());
  }

  public boolean isConnected(String peer) {
    return peer.equals(localName) || findCurrentConnection(peer) != null;
  }

  /** Returns whether a message to {@code peer} would be sent rather than dropped. */
  boolean isWritable(String peer) {
    return peer.equals(localName)
        || (findCurrentConnection(peer) instanceof Connection connection
            && connection.channel.isWritable());
  }

  private @Nullable Connection findCurrentConnection(String peer) {
    for (Connection connection : connections.getOrDefault(peer, List.of())) {
      if (listener.isCurrentProcess(peer, connection.peerProcessId)) {
        return connection;
      }
    }
    return null;
  }

  /**
   * A heartbeat goes to every process of {@code peer}, so that each learns which one is current.
   */
  private Collection<Connection> selectConnections(String peer, Message message) {
    if (message instanceof Status) {
      Map<Long, Connection> connectionsByProcess = new HashMap<>();
      connections
          .getOrDefault(peer, List.of())
          .forEach(
              connection -> connectionsByProcess.putIfAbsent(connection.peerProcessId, connection));
      return connectionsByProcess.values();
    }
    return findCurrentConnection(peer) instanceof Connection connection
        ? List.of(connection)
        : List.of();
  }

  /** Connects unless a connection exists. Returns the outcome of a recent attempt, if any. */
  public CompletableFuture<Void> connect(Member member) {
    addresses.put(member.name(), member);
    if (isConnected(member.name())) {
      return CompletableFuture.completedFuture(null);
    }
    return dials.computeIfAbsent(member.name(), _ -> startDial(member, null)).result();
  }

  /** Accepts streams of {@code service} from the peers that pass the filter. Thread-safe. */
  public void registerStreamService(
      String service,
      Predicate<String> peerFilter,
      Function<MemberStream, MemberStream.Receiver> acceptor) {
    streamServices.registerService(service, peerFilter, acceptor);
  }

  /** Dials the address that {@link #connect} has last received for {@code peer}. Thread-safe. */
  public MemberStream openStream(String peer, String service, MemberStream.Receiver receiver) {
    StreamConnection stream = streamServices.createStream(peer, service, receiver);
    Runnable dialTask =
        () -> {
          if (addresses.get(peer) instanceof Member member) {
            startDial(member, new StreamRequest(service, stream));
          } else {
            stream.reportClose();
          }
        };
    if (!executeTask(dialTask)) {
      Thread.startVirtualThread(stream::reportClose);
    }
    return stream;
  }

  private Dial startDial(Member member, @Nullable StreamRequest streamRequest) {
    var dial = new Dial(member, new CompletableFuture<>(), streamRequest);
    Thread.startVirtualThread(
        () -> {
          try {
            InetSocketAddress address = resolveAddress(member);
            executeTask(() -> dialAddress(dial, address));
          } catch (IOException e) {
            LOGGER.warn("Cannot connect to member {}: {}", member.name(), e.toString());
            executeTask(() -> endDial(dial, e.toString(), REDIAL_DELAY_AFTER_REJECTION));
          }
        });
    return dial;
  }

  private void dialAddress(Dial dial, InetSocketAddress address) {
    new Bootstrap()
        .group(group)
        .channel(NioSocketChannel.class)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .handler(createInitializer(dial))
        .connect(address)
        .addListener(
            attempt -> {
              if (!attempt.isSuccess()) {
                endDial(dial, String.valueOf(attempt.cause().getMessage()), REDIAL_DELAY);
              }
            });
  }

  private void endDial(Dial dial, String reason, Duration redialDelay) {
    if (dial.streamRequest() instanceof StreamRequest request) {
      request.stream().reportClose();
      return;
    }
    String name = dial.member().name();
    dial.result().completeExceptionally(new IOException("cannot reach " + name + ": " + reason));
    scheduleTask(redialDelay.toNanos(), () -> dials.remove(name, dial));
  }

  public void sendMessage(Collection<String> recipients, Message message) {
    byte[] encoded = null;
    boolean allowsFixedLayout = true;
    for (String recipient : recipients) {
      if (recipient.equals(localName)) {
        executeTask(() -> listener.handleMessage(localName, message));
      }
      for (Connection connection : selectConnections(recipient, message)) {
        if (connection.channel.isWritable() || isAwaited(message)) {
          if (encoded == null || allowsFixedLayout != connection.readsFixedLayouts) {
            allowsFixedLayout = connection.readsFixedLayouts;
            encoded = MessageCodec.encodeMessage(message, allowsFixedLayout);
          }
          connection.writeFrame(encoded);
        }
      }
    }
  }

  /**
   * A caller would wait for its timeout, which is minutes for a large entry. {@link Calls} starts
   * no call on a full queue, and so bounds these messages.
   */
  private static boolean isAwaited(Message message) {
    return switch (message) {
      case CallResponse _ -> true;
      case CallRequest request -> request.callId() != 0;
      case Relayed relayed -> isAwaited(relayed.message());
      default -> false;
    };
  }

  private ChannelInitializer<Channel> createInitializer(@Nullable Dial dial) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        channel.config().setWriteBufferWaterMark(QUEUE_LIMITS).setAutoRead(peerUserIds == null);
        channel
            .pipeline()
            .addLast(new IdleStateHandler(READ_TIMEOUT_SECONDS, KEEP_ALIVE_SECONDS, 0));
        if (tls != null) {
          var context = dial == null ? tls.server() : tls.client();
          channel.pipeline().addLast(context.newHandler(channel.alloc()));
        }
        var connection = new Connection(channel, dial);
        channel.pipeline().addLast(new FrameDecoder(connection), connection);
      }
    };
  }

  /** Thread-safe. */
  @Override
  public void close() {
    group.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
    streamServices.close();
  }

  /** Reports the progress of a frame that takes several reads. */
  private final class FrameDecoder extends LengthFieldBasedFrameDecoder {
    private final Connection connection;

    FrameDecoder(Connection connection) {
      super(MAXIMUM_FRAME_SIZE, 0, Integer.BYTES, 0, Integer.BYTES);
      this.connection = connection;
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) throws Exception {
      if (actualReadableBytes() > 0
          && connection.peer instanceof String peer
          && listener.isCurrentProcess(peer, connection.peerProcessId)) {
        listener.handlePartialMessage(peer);
      }
      super.channelReadComplete(context);
    }
  }

  /** One socket. An empty frame is a keep-alive. */
  private final class Connection extends SimpleChannelInboundHandler<ByteBuf> {
    private final Channel channel;
    private final @Nullable Dial dial;
    private @Nullable String peer;
    private boolean isOperator;
    private boolean readsFixedLayouts;
    private long peerProcessId;
    private String closeReason = "the connection closed before the handshake; check cluster.tls";

    Connection(Channel channel, @Nullable Dial dial) {
      this.channel = channel;
      this.dial = dial;
    }

    void writeFrame(byte[] payload) {
      ByteBuf frame = channel.alloc().ioBuffer(Integer.BYTES + payload.length);
      channel.writeAndFlush(
          frame.writeInt(payload.length).writeBytes(payload), channel.voidPromise());
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      if (peerUserIds == null) {
        startHandshake();
      } else {
        Set<Long> allowedIds = peerUserIds;
        var local = (InetSocketAddress) channel.localAddress();
        var remote = (InetSocketAddress) channel.remoteAddress();
        Thread.startVirtualThread(() -> verifyPeerUser(local, remote, allowedIds));
      }
    }

    /** Nothing is read or sent before this has succeeded. Blocks. */
    private void verifyPeerUser(
        InetSocketAddress local, InetSocketAddress remote, Set<Long> allowedIds) {
      try {
        long userId = SocketOwners.findPeerUserId(local, remote);
        if (!allowedIds.contains(userId)) {
          throw new IOException(
              "user id %d is not the planner's or root's; run as the planner's user, or set cluster.tls"
                  .formatted(userId));
        }
        executeTask(this::startHandshake);
      } catch (IOException e) {
        executeTask(() -> channel.pipeline().fireExceptionCaught(e));
      }
    }

    private void startHandshake() {
      Message hello =
          dial != null && dial.streamRequest() instanceof StreamRequest request
              ? new StreamHello(localName, request.service())
              : new Hello(localName, true, processId);
      writeFrame(MessageCodec.encodeMessage(hello, false));
      channel.config().setAutoRead(true);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) throws IOException {
      if (!frame.isReadable()) {
        return;
      }
      Message message = MessageCodec.decodeMessage(ByteBufUtil.getBytes(frame));
      if (peer != null) {
        if (isOperator
            && !(message instanceof CallRequest request
                && request.service().startsWith(Client.SERVICE_PREFIX))) {
          throw new ProtocolException("an operator may call only the admin services");
        }
        if (message instanceof Status || listener.isCurrentProcess(peer, peerProcessId)) {
          listener.handleMessage(peer, message);
        }
      } else if (message instanceof StreamHello(String name, String service) && dial == null) {
        requireCertificateName(name);
        if (streamServices.acceptStream(name, service) instanceof StreamConnection stream) {
          switchToStream(stream);
        } else {
          context.close();
        }
      } else if (message
              instanceof Hello(String name, boolean peerReadsFixedLayouts, long helloProcessId)
          && !name.equals(localName)
          && (dial == null || dial.member().name().equals(name))) {
        isOperator = dial == null && Client.NAME_PATTERN.matcher(name).matches();
        if (!isOperator) {
          requireCertificateName(name);
        }
        if (dial != null && dial.streamRequest() instanceof StreamRequest request) {
          switchToStream(request.stream());
          return;
        }
        readsFixedLayouts = peerReadsFixedLayouts;
        peerProcessId = helloProcessId;
        registerConnection(name);
      } else {
        throw new IOException("another node has this address, or this node's name: " + message);
      }
    }

    private void requireCertificateName(String name) throws IOException {
      if (channel.pipeline().get(SslHandler.class) instanceof SslHandler handler) {
        MemberCertificates.requireName(
            (X509Certificate) handler.engine().getSession().getPeerCertificates()[0], name);
      }
    }

    private void switchToStream(StreamConnection stream) {
      channel.pipeline().replace(this, null, stream);
      stream.attachChannel(channel);
    }

    /**
     * When two nodes dial each other at once, both send on the connection that the lower name
     * dialed. Among equals the newest is preferred.
     */
    private void registerConnection(String name) {
      peer = name;
      List<Connection> candidates = connections.computeIfAbsent(name, _ -> new ArrayList<>());
      candidates.addFirst(this);
      candidates.sort(Comparator.comparing(other -> other.dial == null ? name : localName));
      if (dial != null) {
        dial.result().complete(null);
      }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      // Netty closes the channel before it reports this as an exception.
      if (event instanceof SslHandshakeCompletionEvent handshake
          && handshake.cause() instanceof SSLException failure) {
        closeReason =
            "the TLS handshake failed; check cluster.tls and the dates of its certificates: "
                + failure.getMessage();
        LOGGER.warn(
            "Closing the peer connection with {}: {}", channel.remoteAddress(), closeReason);
      }
      if (event instanceof IdleStateEvent idle) {
        switch (idle.state()) {
          case WRITER_IDLE -> {
            // Reading begins once the peer's user is verified.
            if (channel.config().isAutoRead()) {
              writeFrame(new byte[0]);
            }
          }
          case READER_IDLE, ALL_IDLE -> {
            closeReason = "it has not responded for %d seconds".formatted(READ_TIMEOUT_SECONDS);
            context.close();
          }
        }
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      if (dial != null) {
        endDial(dial, closeReason, peer == null ? REDIAL_DELAY_AFTER_REJECTION : REDIAL_DELAY);
      }
      List<Connection> candidates = connections.get(peer);
      if (peer != null
          && candidates != null
          && candidates.remove(this)
          && candidates.stream().noneMatch(other -> other.peerProcessId == peerProcessId)) {
        connections.remove(peer, List.of());
        listener.handleDisconnect(peer);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (channel.isOpen() && !isNetworkFailure(cause)) {
        closeReason = cause.toString();
        LOGGER.warn(
            "Closing the peer connection with {}: {}", channel.remoteAddress(), closeReason);
      }
      context.close();
    }

    private boolean isNetworkFailure(Throwable cause) {
      return cause instanceof SocketException
          || (peer != null && cause.getClass() == IOException.class);
    }
  }
}
