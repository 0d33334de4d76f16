package dev.shunter.sandbox.engine;

import dev.shunter.sandbox.data.Dataset;
import dev.shunter.sandbox.data.DatasetSchema;
import dev.shunter.sandbox.standin.StandinDatabase;
import dev.shunter.sandbox.standin.StandinMain;
import java.sql.SQLException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The stand-in of a row store, warehouse, document store or graph store. */
public final class DuckDbStandinServer extends StandinServer {
  public DuckDbStandinServer(
      ServerAddress address, DatasetSchema schema, @Nullable Long profileSeed) {
    super(address, schema, profileSeed, StandinMain.class);
  }

  @Override
  public void create(Dataset dataset) throws SQLException {
    StandinDatabase.createFiles(address.directory(), dataset);
    writeInitialProfile();
    start();
  }

  @Override
  public void addRows(Dataset rows) {
    sendCommand("/rows", rows.directory().toString());
  }

  @Override
  public WriteSession openWriteSession() {
    return (changes, _) -> sendCommand("/write", WriteSession.formatScript(changes));
  }

  @Override
  public Map<String, Object> createConnectorConfiguration(int port) {
    return Map.of("type", "standin", "host", address.host(), "port", port);
  }
}
