package dev.shunter.cluster.transport;

import dev.shunter.cluster.protocol.Message;
import dev.shunter.cluster.protocol.Message.CallRequest;
import dev.shunter.cluster.protocol.Message.CallResponse;
import dev.shunter.cluster.protocol.Router;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Requests and responses on top of a {@link Transport}, for services that may block. Thread-safe.
 */
public final class Calls {
  private static final Logger LOGGER = LoggerFactory.getLogger(Calls.class);

  private final Transport transport;
  private final Map<String, Registration> services = new ConcurrentHashMap<>();
  private final Map<Long, PendingCall> pendingCalls = new ConcurrentHashMap<>();

  private volatile @Nullable Router router;

  /** Handles a request. The message of an exception is returned to the caller. */
  public interface Service {
    byte[] handleRequest(byte[] payload) throws IOException;
  }

  private record Registration(Service service, Executor executor, boolean isDirect) {}

  private record PendingCall(
      String peer, String service, String nextHop, CompletableFuture<byte[]> response) {}

  public Calls(Transport transport) {
    this.transport = transport;
  }

  /** Without a router, every call uses the direct connection. */
  public void setRouter(@Nullable Router newRouter) {
    router = newRouter;
  }

  public void registerService(String name, Executor executor, Service service) {
    services.put(name, new Registration(service, executor, false));
  }

  /**
   * Like {@link #registerService}, but this node's requests and responses of service {@code name}
   * use the direct connection. Such a call survives the restart of either end's incarnation, which
   * interrupts relayed calls and briefly changes the router's paths.
   */
  public void registerDirectService(String name, Executor executor, Service service) {
    services.put(name, new Registration(service, executor, true));
  }

  /** Returns null if the messages of {@code service} use the direct connection. */
  private @Nullable Router findRouter(String service) {
    return services.get(service) instanceof Registration registration && registration.isDirect()
        ? null
        : router;
  }

  /** Sends a request whose response is discarded. */
  public void notifyService(String peer, String service, byte[] payload) {
    sendMessage(peer, service, new CallRequest(0, service, payload));
  }

  public CompletableFuture<byte[]> startCall(
      String peer, String service, byte[] payload, Duration timeout) {
    long callId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    var response = new CompletableFuture<byte[]>();
    var request = new CallRequest(callId, service, payload);
    if (!transport.executeTask(() -> sendRequest(peer, request, response))) {
      response.completeExceptionally(new IOException(peer + " is not connected"));
    }
    return response.orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  private void sendRequest(String peer, CallRequest request, CompletableFuture<byte[]> response) {
    String service = request.service();
    String nextHop =
        findRouter(service) instanceof Router current ? current.findNextHop(peer) : peer;
    pendingCalls.put(request.callId(), new PendingCall(peer, service, nextHop, response));
    response.whenComplete((_, _) -> pendingCalls.remove(request.callId()));
    if (transport.isWritable(nextHop)) {
      routeMessage(peer, service, request);
    } else if (transport.isConnected(nextHop)) {
      response.completeExceptionally(new IOException("the send queue to " + nextHop + " is full"));
    } else {
      handleDisconnect(nextHop);
    }
  }

  public byte[] callService(String peer, String service, byte[] payload, Duration timeout)
      throws IOException {
    return waitForResult(startCall(peer, service, payload, timeout), "the call to " + peer);
  }

  /** Waits for {@code future}, and converts every failure to an IOException. */
  public static <T> T waitForResult(CompletableFuture<T> future, String operation)
      throws IOException {
    try {
      return future.get();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException(operation + " was interrupted");
    } catch (ExecutionException e) {
      Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
      throw new IOException(
          cause instanceof TimeoutException ? operation + " timed out" : cause.getMessage(), cause);
    }
  }

  /** Returns whether {@code message} belongs to a call, and if so handles it. */
  public boolean handleMessage(String sender, Message message) {
    if (message instanceof CallRequest request) {
      Registration registration = services.get(request.service());
      if (registration == null) {
        sendFailure(sender, request, "service " + request.service() + " is not registered");
      } else {
        registration.executor().execute(() -> runService(sender, request, registration.service()));
      }
      return true;
    }
    if (message instanceof CallResponse response) {
      PendingCall call = pendingCalls.get(response.callId());
      if (call != null && response.error() != null) {
        call.response().completeExceptionally(new IOException(response.error()));
      } else if (call != null) {
        call.response().complete(response.payload());
      }
      return true;
    }
    return false;
  }

  public void handleDisconnect(String peer) {
    failCalls(call -> call.nextHop().equals(peer));
  }

  /** Fails the calls whose request or response may be lost, so that a retry takes another path. */
  public void failInterruptedCalls() {
    failCalls(
        call ->
            findRouter(call.service()) instanceof Router current
                && !current.isPathIntact(call.nextHop(), call.peer()));
  }

  private void failCalls(Predicate<PendingCall> condition) {
    for (PendingCall call : pendingCalls.values()) {
      if (condition.test(call)) {
        call.response().completeExceptionally(new IOException(call.peer() + " is not connected"));
      }
    }
  }

  private void runService(String sender, CallRequest request, Service service) {
    try {
      byte[] payload = service.handleRequest(request.payload());
      if (request.callId() != 0) {
        sendMessage(sender, request.service(), new CallResponse(request.callId(), payload, null));
      }
    } catch (IOException e) {
      sendFailure(sender, request, String.valueOf(e.getMessage()));
    } catch (RuntimeException e) {
      LOGGER.warn("Service {} failed on a request from {}", request.service(), sender, e);
      sendFailure(sender, request, e.toString());
    }
  }

  private void sendFailure(String sender, CallRequest request, String error) {
    if (request.callId() != 0) {
      sendMessage(
          sender, request.service(), new CallResponse(request.callId(), new byte[0], error));
    }
  }

  private void sendMessage(String peer, String service, Message message) {
    transport.executeTask(() -> routeMessage(peer, service, message));
  }

  private void routeMessage(String peer, String service, Message message) {
    if (findRouter(service) instanceof Router current) {
      current.sendTo(peer, message);
    } else {
      transport.sendMessage(List.of(peer), message);
    }
  }
}
