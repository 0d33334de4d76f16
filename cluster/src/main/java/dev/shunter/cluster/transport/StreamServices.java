package dev.shunter.cluster.transport;

import dev.shunter.cluster.MemberStream;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The services that accept streams. Each has its own threads, so that bulk transfers delay no other
 * service. Thread-safe.
 */
final class StreamServices implements AutoCloseable {
  private static final int THREAD_COUNT = 2;

  private record Registration(
      Predicate<String> peerFilter, Function<MemberStream, MemberStream.Receiver> acceptor) {}

  private final Map<String, Registration> registrations = new ConcurrentHashMap<>();
  private final Map<String, EventLoopGroup> groups = new ConcurrentHashMap<>();

  void registerService(
      String service,
      Predicate<String> peerFilter,
      Function<MemberStream, MemberStream.Receiver> acceptor) {
    registrations.put(service, new Registration(peerFilter, acceptor));
  }

  StreamConnection createStream(String peer, String service, MemberStream.Receiver receiver) {
    return new StreamConnection(peer, getGroup(service), _ -> receiver);
  }

  /** Returns null unless {@code service} is registered, and admits {@code peer}. */
  @Nullable StreamConnection acceptStream(String peer, String service) {
    return registrations.get(service) instanceof Registration registration
            && registration.peerFilter.test(peer)
        ? new StreamConnection(peer, getGroup(service), registration.acceptor)
        : null;
  }

  private EventLoopGroup getGroup(String service) {
    return groups.computeIfAbsent(
        service,
        _ ->
            new MultiThreadIoEventLoopGroup(
                THREAD_COUNT,
                new DefaultThreadFactory("stream-" + service, true),
                NioIoHandler.newFactory()));
  }

  @Override
  public void close() {
    groups
        .values()
        .forEach(group -> group.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly());
  }
}
