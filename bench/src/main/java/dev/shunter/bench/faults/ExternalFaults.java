package dev.shunter.bench.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.shunter.sandbox.support.SandboxException;
import dev.shunter.sandbox.support.Tasks;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Faults that someone else causes, and announces with HTTP requests on loopback: {@code
 * /start?name=N&stopped=A,B&isolated=C&degraded=D}, {@code /injected} and {@code /repair} for each
 * fault, and {@code /finish} at the end. {@code /overlap} is {@code /start} without the wait for
 * earlier faults. Faults are injected and repaired in the order of their starts. A response means
 * that the history has the event's time.
 */
final class ExternalFaults implements FaultSource {
  private static final Set<String> PROCESS_PARAMETERS = Set.of("stopped", "isolated", "degraded");
  private static final long POLL_INTERVAL_MILLIS = 100;

  private final BlockingDeque<HttpExchange> requests = new LinkedBlockingDeque<>();
  private final HttpServer server;
  private final Set<String> processNames;
  private final int plannerCount;
  private final OutageRecorder recorder;
  private final Queue<OutageRecorder.ActiveFault> startedFaults = new ArrayDeque<>();
  private final Queue<OutageRecorder.ActiveFault> injectedFaults = new ArrayDeque<>();

  ExternalFaults(OutageRecorder recorder, int port, Set<String> processNames, int plannerCount)
      throws IOException {
    this.recorder = recorder;
    this.processNames = processNames;
    this.plannerCount = plannerCount;
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0, "/", requests::add);
    server.start();
  }

  @Override
  public boolean runNextGroup() throws InterruptedException {
    List<CompletableFuture<Void>> recoveries = new ArrayList<>();
    while (hasUnrepairedFault()
        || recoveries.isEmpty()
        || !recoveries.stream().allMatch(CompletableFuture::isDone)) {
      HttpExchange request = requests.poll(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
      if (request == null) {
        continue;
      }
      String path = request.getRequestURI().getPath();
      if (hasUnrepairedFault() || !List.of("/start", "/finish").contains(path)) {
        handleEvent(request, recoveries);
      } else if (!recoveries.isEmpty()) {
        requests.addFirst(request);
        break;
      } else if (path.equals("/start")) {
        startFault(request);
      } else {
        sendResponse(request, 200, "finished");
        return false;
      }
    }
    recoveries.forEach(recovery -> Tasks.runStep("wait for recovery", recovery::get));
    return true;
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private boolean hasUnrepairedFault() {
    return !startedFaults.isEmpty() || !injectedFaults.isEmpty();
  }

  private void handleEvent(HttpExchange request, List<CompletableFuture<Void>> recoveries) {
    String path = request.getRequestURI().getPath();
    if (path.equals("/overlap")) {
      startFault(request);
    } else if (path.equals("/injected") && !startedFaults.isEmpty()) {
      startedFaults.element().recordInjection();
      injectedFaults.add(startedFaults.remove());
      sendResponse(request, 200, "recorded");
    } else if (path.equals("/repair") && !injectedFaults.isEmpty()) {
      OutageRecorder.ActiveFault fault = injectedFaults.remove();
      fault.recordRepair();
      sendResponse(request, 200, "recorded");
      recoveries.add(CompletableFuture.runAsync(fault::recordRecovery, Thread::startVirtualThread));
    } else {
      sendResponse(
          request,
          409,
          "unexpected %s; %d faults await /injected, and %d await /repair"
              .formatted(path, startedFaults.size(), injectedFaults.size()));
    }
  }

  private void startFault(HttpExchange request) {
    try {
      startedFaults.add(recorder.startFault(parseFault(request.getRequestURI().getQuery())));
      sendResponse(request, 200, "recorded");
    } catch (SandboxException e) {
      sendResponse(request, 400, String.valueOf(e.getMessage()));
    }
  }

  private Fault parseFault(@Nullable String query) {
    String name = "fault";
    Map<String, List<String>> processes = new HashMap<>();
    for (String parameter : query == null ? new String[0] : query.split("&", -1)) {
      String[] parts = parameter.split("=", 2);
      List<String> values = parts.length == 2 ? List.of(parts[1].split(",")) : List.of("");
      if (parts[0].equals("name")) {
        name = String.join(",", values);
      } else if (PROCESS_PARAMETERS.contains(parts[0]) && processNames.containsAll(values)) {
        processes.put(parts[0], values);
      } else {
        throw new SandboxException(
            "invalid parameter \"%s\"; expected name, or stopped, isolated or degraded with any of %s"
                .formatted(parameter, processNames));
      }
    }
    return new Fault(
        name,
        processes.getOrDefault("stopped", List.of()),
        processes.getOrDefault("isolated", List.of()),
        processes.getOrDefault("degraded", List.of()),
        plannerCount);
  }

  private static void sendResponse(HttpExchange request, int status, String text) {
    Tasks.runStep(
        "answer " + request.getRequestURI(),
        () -> {
          try (request) {
            // A client would reuse a connection that a power loss has ended without notice.
            request.getResponseHeaders().set("Connection", "close");
            request.sendResponseHeaders(status, 0);
            request.getResponseBody().write((text + "\n").getBytes(UTF_8));
          }
        });
  }
}
