package dev.shunter.connector.mongodb;

import com.mongodb.ServerAddress;
import com.mongodb.connection.ClusterDescription;
import com.mongodb.connection.ServerDescription;
import java.util.List;
import java.util.function.Supplier;

/** Sends a thread's commands to one server, for which the driver has no option. */
final class ServerPin {
  private static final ScopedValue<ServerAddress> TARGET = ScopedValue.newInstance();

  private ServerPin() {}

  /** The server selector that {@link #runOnServer} needs in the settings of its client. */
  static List<ServerDescription> selectServers(ClusterDescription cluster) {
    List<ServerDescription> servers = cluster.getServerDescriptions();
    return TARGET.isBound()
        ? servers.stream().filter(server -> server.getAddress().equals(TARGET.get())).toList()
        : servers;
  }

  /** The read preference of {@code commands} must allow {@code server}. */
  static <T> T runOnServer(ServerAddress server, Supplier<T> commands) {
    return ScopedValue.where(TARGET, server).call(commands::get);
  }
}
