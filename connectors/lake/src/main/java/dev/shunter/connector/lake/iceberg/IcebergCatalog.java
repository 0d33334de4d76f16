package dev.shunter.connector.lake.iceberg;

import dev.shunter.connector.lake.store.ObjectStore;
import dev.shunter.connector.lake.store.StoredObject;
import dev.shunter.connector.lake.table.MetadataFiles;
import dev.shunter.connector.lake.table.TableLog;
import dev.shunter.connector.lake.table.TableVersion;
import dev.shunter.connector.lake.table.UnservedTableException;
import dev.shunter.core.connector.BackendUnavailableException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.BadRequestException;
import org.apache.iceberg.exceptions.ForbiddenException;
import org.apache.iceberg.exceptions.NoSuchNamespaceException;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.rest.RESTClient;
import org.apache.iceberg.rest.RESTSessionCatalog;
import org.jspecify.annotations.Nullable;

/** An Iceberg REST catalog. It only names metadata files, which are read from the lake's store. */
public final class IcebergCatalog implements AutoCloseable {
  /**
   * The keys of {@code iceberg_catalog}.
   *
   * @param token a fixed bearer token
   * @param credential {@code ID:SECRET} for OAuth2's client credentials flow
   */
  public record Options(
      URI uri,
      @Nullable String warehouse,
      @Nullable String token,
      @Nullable String credential,
      @Nullable String scope,
      @Nullable String tokenUri) {
    public Options {
      if (!uri.toString().matches("https?://.+")) {
        throw new IllegalArgumentException("uri must start with http:// or https://");
      }
    }

    @Override
    public String toString() {
      return "Options[uri=" + uri + "]";
    }
  }

  private record CatalogLog(IcebergCatalog catalog, TableIdentifier identifier)
      implements TableLog {
    @Override
    public List<StoredObject> listObjects(ObjectStore store) {
      String location =
          catalog.sendRequest(
              client ->
                  ((HasTableOperations) client.loadTable(identifier))
                      .operations()
                      .current()
                      .metadataFileLocation());
      return List.of(StoredObject.createImmutable(location, 0, ""));
    }

    @Override
    public TableVersion readVersion(List<StoredObject> objects, MetadataFiles files) {
      return new IcebergTable(
              IcebergTable.readMetadata(
                  files.describeFile(files.resolvePath(objects.getFirst().path())), files),
              null,
              files)
          .readVersion();
    }
  }

  private record RefusedLog(String reason) implements TableLog {
    @Override
    public List<StoredObject> listObjects(ObjectStore store) {
      throw new UnservedTableException(reason);
    }

    @Override
    public TableVersion readVersion(List<StoredObject> objects, MetadataFiles files) {
      throw new UnservedTableException(reason);
    }
  }

  private final String backendName;
  private final Map<String, String> properties = new HashMap<>();
  private @Nullable RESTCatalog client;

  public IcebergCatalog(String backendName, Options options) {
    this.backendName = backendName;
    properties.put("uri", options.uri().toString());
    properties.compute("warehouse", (_, _) -> options.warehouse());
    properties.compute("token", (_, _) -> options.token());
    properties.compute("credential", (_, _) -> options.credential());
    properties.compute("scope", (_, _) -> options.scope());
    properties.compute("oauth2-server-uri", (_, _) -> options.tokenUri());
    properties.put("rest.client.connection-timeout-ms", "2000");
    properties.put("rest.client.socket-timeout-ms", "10000");
    properties.put("rest.client.max-retries", "1");
  }

  /**
   * Returns every table by its path: the levels of its namespace and its name, with slashes. A
   * namespace that the catalog refuses to list has one unserved table named {@code *}.
   */
  public Map<String, TableLog> listTables() {
    return sendRequest(
        client -> {
          Map<String, TableLog> logs = new TreeMap<>();
          client.listNamespaces().forEach(namespace -> addTables(client, namespace, logs));
          return logs;
        });
  }

  private void addTables(RESTCatalog client, Namespace namespace, Map<String, TableLog> logs) {
    String prefix = String.join("/", namespace.levels()) + "/";
    try {
      for (TableIdentifier table : client.listTables(namespace)) {
        logs.put(prefix + table.name(), new CatalogLog(this, table));
      }
    } catch (ForbiddenException | BadRequestException | NoSuchNamespaceException e) {
      logs.put(prefix + "*", new RefusedLog(describeRefusal(e)));
    }
    try {
      client.listNamespaces(namespace).stream()
          .filter(child -> child.length() > namespace.length())
          .forEach(child -> addTables(client, child, logs));
    } catch (ForbiddenException e) {
      logs.put(prefix + "*", new RefusedLog(describeRefusal(e)));
    } catch (BadRequestException | IllegalArgumentException | NoSuchNamespaceException _) {
      // A catalog without nested namespaces rejects the request.
    }
  }

  private static String describeRefusal(RuntimeException refusal) {
    return "the Iceberg catalog reports: " + refusal.getMessage();
  }

  @Override
  public synchronized void close() {
    try (RESTCatalog _ = client) {
      client = null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private <T> T sendRequest(Function<RESTCatalog, T> request) {
    try {
      return request.apply(getClient());
    } catch (NoSuchTableException | ForbiddenException e) {
      throw new UnservedTableException(describeRefusal(e));
    } catch (RuntimeException e) {
      throw new BackendUnavailableException(
          backendName, "its Iceberg catalog failed: " + e.getMessage(), e);
    }
  }

  /** Connects on first use, since the catalog may be down when the connector is created. */
  private synchronized RESTCatalog getClient() {
    if (client == null) {
      // The client gets an unused FileIO, whatever implementation the server asks for.
      RESTCatalog created =
          new RESTCatalog() {
            @Override
            protected RESTSessionCatalog newSessionCatalog(
                Function<Map<String, String>, RESTClient> clientBuilder) {
              return new RESTSessionCatalog(clientBuilder, (_, _) -> new InMemoryFileIO());
            }
          };
      created.initialize(backendName, properties);
      client = created;
    }
    return client;
  }

  /** A backend has one catalog, so the definitions of its tables are equal on all planners. */
  @Override
  public String toString() {
    return "iceberg_catalog";
  }
}
