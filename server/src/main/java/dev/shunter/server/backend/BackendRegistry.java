package dev.shunter.server.backend;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.View;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.Discovery;
import dev.shunter.executor.Backend;
import dev.shunter.server.PeriodicTask;
import dev.shunter.server.catalog.CatalogSnapshot;
import dev.shunter.server.configuration.BackendConfiguration;
import dev.shunter.server.query.BackendDirectory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The configured backends, and the catalog of their tables. Thread-safe. */
public final class BackendRegistry implements BackendDirectory, AutoCloseable {
  private static final Duration FIRST_DISCOVERY_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration REFRESH_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration AVAILABILITY_INTERVAL = Duration.ofMillis(100);
  private static final int SYSTEM_CONNECTION_LIMIT = 4096;

  private final Backend systemBackend;
  private final Discovery systemTables;
  private final PeriodicTask scheduler = new PeriodicTask("backend-availability");
  private volatile Map<String, ManagedBackend> backends = Map.of();
  private volatile CatalogSnapshot catalog;
  private List<View> views = List.of();
  private int memberCount = 1;

  public BackendRegistry(Connector systemConnector) {
    systemBackend = new Backend(SYSTEM_BACKEND, systemConnector);
    systemBackend.setConnectionLimit(SYSTEM_CONNECTION_LIMIT);
    systemTables = new Discovery(systemConnector.discoverTables());
    catalog = new CatalogSnapshot(0, List.of(), List.of(systemTables), views, Map.of());
    scheduler.start(
        AVAILABILITY_INTERVAL,
        () -> backends.values().forEach(managed -> managed.health.updateAvailability()));
  }

  /**
   * Adds, replaces and removes backends and views. A new connector takes over after its first
   * attempt at discovery, so queries see no gap. Must not be called concurrently.
   */
  public void applyConfiguration(
      Map<String, BackendConfiguration> configurations, List<View> newViews) {
    Map<String, ManagedBackend> previous = backends;
    Map<String, ManagedBackend> next = createBackends(configurations, previous);
    waitForRuns(
        next.values().stream().map(managed -> managed.discovery.getFirstRun()),
        FIRST_DISCOVERY_TIMEOUT);
    synchronized (this) {
      boolean isChanged = !next.equals(previous) || !newViews.equals(views);
      configurations.forEach(
          (name, keys) -> Objects.requireNonNull(next.get(name)).adoptConfiguration(keys));
      backends = next;
      views = newViews;
      setMemberCount(memberCount);
      if (isChanged) {
        publishCatalog();
      }
    }
    previous.values().stream()
        .filter(managed -> !next.containsValue(managed))
        .forEach(ManagedBackend::retire);
  }

  /** Gives this node an equal share of each backend's {@code max_connections}. */
  public synchronized void setMemberCount(int newMemberCount) {
    memberCount = Math.max(1, newMemberCount);
    backends.values().forEach(managed -> managed.divideConnections(memberCount));
  }

  public CatalogSnapshot getCatalog() {
    return catalog;
  }

  public List<BackendStatus> listStatuses() {
    return backends.values().stream().map(ManagedBackend::getStatus).toList();
  }

  /** Reads the tables of the reachable ones among {@code names} again, and waits briefly. */
  public void refreshTables(List<String> names) {
    waitForRuns(
        names.stream()
            .map(backends::get)
            .filter(managed -> managed != null && managed.backend.isAvailable())
            .map(managed -> managed.discovery.requestRun()),
        REFRESH_TIMEOUT);
  }

  @Override
  public Backend getBackend(String name) {
    ManagedBackend managed = backends.get(name);
    if (managed != null) {
      return managed.backend;
    }
    if (name.equals(SYSTEM_BACKEND)) {
      return systemBackend;
    }
    throw new BackendUnavailableException(name, "it was removed from the configuration", null);
  }

  @Override
  public List<Table> listTables() {
    return backends.values().stream()
        .flatMap(managed -> managed.getRelations().tables().stream())
        .toList();
  }

  @Override
  public void requestDiscovery(String backend) {
    ManagedBackend managed = backends.get(backend);
    if (managed != null) {
      managed.discovery.requestRun();
    }
  }

  @Override
  public void close() {
    scheduler.close();
    backends.values().forEach(ManagedBackend::close);
  }

  private Map<String, ManagedBackend> createBackends(
      Map<String, BackendConfiguration> configurations, Map<String, ManagedBackend> previous) {
    Map<String, ManagedBackend> next = new LinkedHashMap<>();
    try {
      configurations.forEach(
          (name, configuration) -> {
            ManagedBackend existing = previous.get(name);
            next.put(
                name,
                existing != null && existing.canAdopt(configuration)
                    ? existing
                    : new ManagedBackend(name, configuration, this::publishCatalog));
          });
    } catch (RuntimeException exception) {
      next.values().stream()
          .filter(managed -> !previous.containsValue(managed))
          .forEach(ManagedBackend::close);
      throw exception;
    }
    return next;
  }

  private synchronized void publishCatalog() {
    Map<String, Supplier<String>> undiscovered = new HashMap<>();
    backends.forEach(
        (name, managed) -> {
          if (managed.discovery.getResult() == null) {
            undiscovered.put(
                name,
                () ->
                    Objects.requireNonNullElse(
                        managed.getStatus().error(), "its tables have not been read yet"));
          }
        });
    List<Discovery> discoveries = new ArrayList<>(List.of(systemTables));
    backends.values().forEach(managed -> discoveries.add(managed.getRelations()));
    catalog =
        new CatalogSnapshot(
            catalog.getVersion() + 1,
            List.copyOf(backends.keySet()),
            discoveries,
            views,
            undiscovered);
  }

  private static void waitForRuns(Stream<CompletableFuture<?>> runs, Duration timeout) {
    CompletableFuture.allOf(runs.toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, timeout.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }
}
