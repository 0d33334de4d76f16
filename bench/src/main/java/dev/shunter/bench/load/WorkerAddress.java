package dev.shunter.bench.load;

import dev.shunter.sandbox.machine.MachineMonitor;
import dev.shunter.sandbox.support.SandboxException;
import java.net.InetSocketAddress;

/** Where a {@link LoadWorker} listens, and the password that it requires. */
public record WorkerAddress(String host, int port, String password) {
  /** Parses HOST:PORT. */
  public static WorkerAddress parseAddress(String text, String password) {
    int separatorIndex = text.lastIndexOf(':');
    String port = text.substring(separatorIndex + 1);
    if (separatorIndex < 1 || !port.matches("[1-9]\\d{0,4}") || Integer.parseInt(port) > 65_534) {
      throw new SandboxException(
          "a worker's address must be HOST:PORT with a port from 1 to 65534, but is " + text);
    }
    return new WorkerAddress(text.substring(0, separatorIndex), Integer.parseInt(port), password);
  }

  /** A worker serves its machine's counters on the next port. */
  public MachineMonitor getMonitor() {
    return new MachineMonitor(host, port + 1);
  }

  InetSocketAddress resolveAddress() {
    return new InetSocketAddress(host, port);
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
