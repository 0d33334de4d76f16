package dev.shunter.sandbox.engine;

import dev.shunter.sandbox.data.Dataset;
import dev.shunter.sandbox.data.DatasetSchema;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;

/** A server that holds one backend's tables. */
public abstract class BackendServer extends ManagedServer {
  /** A connector demands TLS from a host other than loopback, unless its section says this. */
  protected static final Map<String, String> NO_TLS = Map.of("mode", "disable");

  protected final DatasetSchema schema;
  protected CacheSizing cacheSizing = CacheSizing.SCALE_ONE;

  /** {@code schema} holds the tables of this backend only. */
  protected BackendServer(ServerAddress address, DatasetSchema schema) {
    super(address);
    this.schema = schema;
  }

  public List<String> getSchemaNames() {
    return List.copyOf(schema.backends().keySet());
  }

  /** Call before {@link #create} and {@link #start}. */
  public void setCacheSizing(CacheSizing sizing) {
    cacheSizing = sizing;
  }

  /** Creates the tables in an empty directory, loads them, and leaves the server running. */
  public abstract void create(Dataset dataset) throws Exception;

  /** Appends rows to tables of the running server. */
  public abstract void addRows(Dataset rows) throws Exception;

  /** Opens a session for one thread, on any machine. */
  public abstract WriteSession openWriteSession() throws SQLException;

  /** Returns the backend's section of a planner's configuration, for a client of {@code port}. */
  public abstract Map<String, Object> createConnectorConfiguration(int port);
}
