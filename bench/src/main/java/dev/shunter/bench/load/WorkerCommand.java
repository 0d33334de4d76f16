package dev.shunter.bench.load;

import dev.shunter.sandbox.SandboxSecrets;
import dev.shunter.sandbox.support.Tasks;
import java.net.ServerSocket;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs a {@link LoadWorker}. */
@Command(
    name = "worker",
    description =
        "Holds connections for bench peak --workers on another machine, until it is stopped.")
public final class WorkerCommand implements Runnable {
  @Option(
      names = "--listen",
      required = true,
      paramLabel = "HOST:PORT",
      description = "This machine's address. The next port serves its counters.")
  private String addressText = "";

  @Option(
      names = "--secrets",
      required = true,
      paramLabel = "DIR",
      description = "The sandbox's secrets, whose password a driver must know.")
  private Path secretsDirectory = Path.of("");

  @Override
  public void run() {
    WorkerAddress address =
        WorkerAddress.parseAddress(
            addressText, new SandboxSecrets(secretsDirectory).readPassword());
    Tasks.runStep(
        "listen on " + address + " and the next port",
        () -> {
          try (ServerSocket listener = new ServerSocket()) {
            listener.bind(address.resolveAddress());
            address.getMonitor().startServer();
            System.out.println("The worker listens on " + address + ".");
            LoadWorker.serveDrivers(listener, address.password());
          }
        });
  }
}
