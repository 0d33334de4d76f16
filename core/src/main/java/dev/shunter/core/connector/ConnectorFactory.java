package dev.shunter.core.connector;

import org.jspecify.annotations.Nullable;

/**
 * Creates the connectors of one engine. Found with {@link java.util.ServiceLoader}.
 *
 * @param <C> a record, to which the backend's section of the configuration file is bound with
 *     snake_case keys; its constructor throws {@code IllegalArgumentException} for a bad value
 */
public interface ConnectorFactory<C> {
  /** Returns the value of {@code type} in the configuration file, such as {@code postgresql}. */
  String getType();

  Class<C> getConfigurationClass();

  /** Creates a connector without contacting the backend, which may be down. */
  Connector createConnector(String backendName, C configuration);

  /** Tests whether the sessions of its connectors accept a {@link NativeFragment}. */
  default boolean supportsNativeQueries() {
    return false;
  }

  /** Tests whether the connector can expose tables in schemas named {@code BACKEND_SCHEMA}. */
  default boolean derivesSchemas(C configuration) {
    return false;
  }

  /**
   * Describes the one namespace of the backend that {@code configuration} selects, such as {@code
   * schema "sales"}, or returns null if it selects none by name.
   */
  default @Nullable String describeNamespace(C configuration) {
    return null;
  }
}
