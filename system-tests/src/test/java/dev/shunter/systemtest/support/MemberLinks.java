package dev.shunter.systemtest.support;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.shunter.sandbox.Sandbox;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Routes the connections between a sandbox's planners through proxies, which can cut one off. */
public final class MemberLinks implements AutoCloseable {
  private static final Pattern MEMBER =
      Pattern.compile("(- name: \"(planner\\d+)\"\\s+host: \\S+\\s+port: )(\\d+)");

  private final Set<AutoCloseable> sockets = ConcurrentHashMap.newKeySet();
  private String isolatedPlanner = "";

  /** Restarts {@code planners}, each with a proxy as the address of every other. */
  public MemberLinks(Sandbox sandbox, List<String> planners) throws IOException {
    planners.parallelStream().forEach(sandbox::kill);
    for (String planner : planners) {
      Path file = sandbox.getDirectory().resolve(planner).resolve("config.yaml");
      Matcher member = MEMBER.matcher(Files.readString(file));
      StringBuilder text = new StringBuilder();
      while (member.find()) {
        int port = Integer.parseInt(member.group(3));
        String target = member.group(2);
        member.appendReplacement(
            text,
            "$1" + (target.equals(planner) ? port : startProxy(Set.of(planner, target), port)));
      }
      Files.writeString(file, member.appendTail(text));
    }
    List<Thread> starts =
        planners.stream()
            .map(name -> Thread.startVirtualThread(() -> sandbox.start(name)))
            .toList();
    starts.forEach(Uninterruptibles::joinUninterruptibly);
  }

  /** Holds all bytes between {@code planner} and the others; an empty name releases them. */
  public synchronized void isolatePlanner(String planner) {
    isolatedPlanner = planner;
    notifyAll();
  }

  @Override
  public void close() throws Exception {
    isolatePlanner("");
    for (AutoCloseable socket : sockets) {
      socket.close();
    }
  }

  private int startProxy(Set<String> ends, int targetPort) throws IOException {
    ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    sockets.add(listener);
    Thread.startVirtualThread(
        () -> {
          while (!listener.isClosed()) {
            acceptConnection(listener, ends, targetPort);
          }
        });
    return listener.getLocalPort();
  }

  private void acceptConnection(ServerSocket listener, Set<String> ends, int targetPort) {
    try {
      Socket client = listener.accept();
      Socket server;
      try {
        server = new Socket(InetAddress.getLoopbackAddress(), targetPort);
      } catch (IOException _) {
        client.close();
        return;
      }
      Thread.startVirtualThread(() -> forwardBytes(client, server, ends));
      Thread.startVirtualThread(() -> forwardBytes(server, client, ends));
    } catch (IOException _) {
      // The listener was closed.
    }
  }

  private void forwardBytes(Socket source, Socket destination, Set<String> ends) {
    byte[] buffer = new byte[1 << 16];
    try (source;
        destination) {
      destination.setTcpNoDelay(true);
      for (int count; (count = source.getInputStream().read(buffer)) >= 0; ) {
        waitForLink(ends);
        destination.getOutputStream().write(buffer, 0, count);
      }
    } catch (IOException | InterruptedException _) {
      // One side has closed its connection.
    }
  }

  private synchronized void waitForLink(Set<String> ends) throws InterruptedException {
    while (ends.contains(isolatedPlanner)) {
      wait();
    }
  }
}
