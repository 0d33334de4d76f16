package dev.shunter.connector.lake;

import dev.shunter.connector.lake.store.DirectoryStore;
import dev.shunter.connector.lake.store.ObjectStore;
import dev.shunter.connector.lake.store.S3Store;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.ConnectorFactory;
import java.nio.file.Path;

/** Creates connectors of type {@code lake}. */
public final class LakeConnectorFactory implements ConnectorFactory<LakeConfiguration> {
  @Override
  public String getType() {
    return "lake";
  }

  @Override
  public Class<LakeConfiguration> getConfigurationClass() {
    return LakeConfiguration.class;
  }

  @Override
  public Connector createConnector(String backendName, LakeConfiguration configuration) {
    ObjectStore store =
        configuration.isS3()
            ? new S3Store(backendName, configuration.createS3Options())
            : new DirectoryStore(backendName, Path.of(configuration.location()));
    return new LakeConnector(backendName, store, configuration);
  }
}
