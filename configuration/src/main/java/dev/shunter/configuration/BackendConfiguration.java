package dev.shunter.configuration;

import dev.shunter.core.connector.ByteSize;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.ConnectorFactory;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.core.error.SqlException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One entry of {@code backends}. Two configurations are equal if they describe the same backend.
 *
 * @param connectorKeys an instance of the factory's configuration class
 * @param authorityTexts the content of the files that its {@code authority_file} keys name
 */
public record BackendConfiguration(
    CommonKeys commonKeys,
    ConnectorFactory<?> factory,
    Object connectorKeys,
    List<String> authorityTexts) {
  /** The keys that every type of backend has. */
  public record CommonKeys(
      String type,
      @Default("64") @Range(minimum = 1, maximum = 100_000) int maxConnections,
      @Range(minimum = 1, maximum = 100_000) @Nullable Integer concurrency,
      @Range(minimum = 1, maximum = 1_000_000) @Nullable Integer maxQueued,
      @Default("30s") Duration refreshInterval,
      @Nullable ByteSize tableCopyMemory,
      @Default("false") boolean nativeQueries,
      List<String> include,
      List<String> exclude) {
    public CommonKeys {
      if (refreshInterval.toSeconds() < 1) {
        throw new IllegalArgumentException("refresh_interval must be at least 1s");
      }
    }

    /** Returns the most memory that this backend's copies may take of the planner's. */
    public long getCopyByteLimit() {
      return tableCopyMemory == null ? Long.MAX_VALUE : tableCopyMemory.byteCount();
    }

    /** Selects what {@code include} matches, or everything if it is empty, less {@code exclude}. */
    public RelationFilter createFilter() {
      RelationFilter included =
          include.isEmpty() ? RelationFilter.ALL : RelationPatterns.compilePatterns(include);
      return RelationFilter.createDifference(included, RelationPatterns.compilePatterns(exclude));
    }
  }

  /**
   * Creates the connector, or throws {@link ConfigurationException} if a file that it needs is
   * unusable.
   */
  public Connector createConnector(String backendName) {
    try {
      return createConnector(factory, backendName);
    } catch (IllegalArgumentException | UncheckedIOException | SqlException exception) {
      throw new ConfigurationException("backends." + backendName + ": " + exception.getMessage());
    }
  }

  private <C> Connector createConnector(ConnectorFactory<C> typedFactory, String backendName) {
    return typedFactory.createConnector(
        backendName, typedFactory.getConfigurationClass().cast(connectorKeys));
  }

  /** See {@link ConnectorFactory#derivesSchemas}. */
  public boolean derivesSchemas() {
    return derivesSchemas(factory);
  }

  private <C> boolean derivesSchemas(ConnectorFactory<C> typedFactory) {
    return typedFactory.derivesSchemas(typedFactory.getConfigurationClass().cast(connectorKeys));
  }

  /** See {@link ConnectorFactory#describeNamespace}. */
  public @Nullable String describeNamespace() {
    return describeNamespace(factory);
  }

  private <C> @Nullable String describeNamespace(ConnectorFactory<C> typedFactory) {
    return typedFactory.describeNamespace(typedFactory.getConfigurationClass().cast(connectorKeys));
  }

  /** Omits the connector's keys, which hold secrets. */
  @Override
  public String toString() {
    return commonKeys.toString();
  }
}
