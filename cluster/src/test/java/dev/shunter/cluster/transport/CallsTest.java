package dev.shunter.cluster.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.cluster.Member;
import dev.shunter.cluster.protocol.Message;
import dev.shunter.cluster.protocol.Router;
import dev.shunter.testing.ReservedPorts;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Calls during which both routers change to a relay that drops their messages. */
class CallsTest {
  private static final String SERVICE = "echo";
  private static final byte[] PAYLOAD = {1, 2};

  private final CompletableFuture<Runnable> serviceTask = new CompletableFuture<>();

  @Test
  void completesADirectCallAfterAChangeOfPath() throws IOException {
    try (var caller = new Node("a");
        var callee = new Node("b")) {
      caller.calls.registerDirectService(SERVICE, Runnable::run, payload -> payload);
      callee.calls.registerDirectService(SERVICE, serviceTask::complete, payload -> payload);

      assertThat(callAcrossPathChange(caller, callee)).isEqualTo(PAYLOAD);
    }
  }

  @Test
  void failsARoutedCallAfterAChangeOfPath() throws IOException {
    try (var caller = new Node("a");
        var callee = new Node("b")) {
      callee.calls.registerService(SERVICE, serviceTask::complete, payload -> payload);

      assertThatThrownBy(() -> callAcrossPathChange(caller, callee))
          .hasMessage("b is not connected");
    }
  }

  private byte[] callAcrossPathChange(Node caller, Node callee) throws IOException {
    CompletableFuture.supplyAsync(
            () -> caller.transport.connect(callee.member), caller.transport::executeTask)
        .join()
        .join();
    CompletableFuture<byte[]> response =
        caller.calls.startCall(callee.member.name(), SERVICE, PAYLOAD, Duration.ofMinutes(1));
    Runnable task = serviceTask.join();
    caller.calls.setRouter(new DroppingRouter());
    callee.calls.setRouter(new DroppingRouter());
    caller.calls.failInterruptedCalls();
    task.run();
    return Calls.waitForResult(response, "the call");
  }

  private static final class DroppingRouter implements Router {
    @Override
    public String findNextHop(String peer) {
      return "relay";
    }

    @Override
    public boolean isPathIntact(String nextHop, String peer) {
      return !nextHop.equals(peer);
    }

    @Override
    public void sendTo(String recipient, Message message) {}
  }

  private static final class Node implements Transport.Listener, AutoCloseable {
    private final Member member;
    private final Transport transport;
    private final Calls calls;

    Node(String name) throws IOException {
      member = new Member(name, "127.0.0.1", ReservedPorts.reservePort());
      transport = new Transport(name, 1, null, null, this);
      calls = new Calls(transport);
      transport.listen(member);
    }

    @Override
    public void handleMessage(String sender, Message message) {
      calls.handleMessage(sender, message);
    }

    @Override
    public void handleDisconnect(String peer) {
      calls.handleDisconnect(peer);
    }

    @Override
    public void close() {
      transport.close();
    }
  }
}
