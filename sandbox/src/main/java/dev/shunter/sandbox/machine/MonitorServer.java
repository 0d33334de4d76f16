package dev.shunter.sandbox.machine;

import dev.shunter.sandbox.engine.ManagedServer;
import dev.shunter.sandbox.engine.ServerAddress;
import dev.shunter.sandbox.process.Commands;

/** Controls the {@link MachineMonitor} process of one machine of a sandbox. */
public final class MonitorServer extends ManagedServer {
  public MonitorServer(ServerAddress address) {
    super(address);
  }

  @Override
  public void start() {
    process.launch(
        Commands.createJavaCommand(MachineMonitor.class.getName(), address.host(), address.port()));
    process.waitUntilReady(new MachineMonitor(address.host(), address.port())::fetchCounters);
  }
}
