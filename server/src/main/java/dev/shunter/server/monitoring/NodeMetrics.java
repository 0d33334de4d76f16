package dev.shunter.server.monitoring;

import dev.shunter.access.User;
import dev.shunter.catalog.backend.BackendStatus;
import dev.shunter.core.concurrent.PeriodicTask;
import dev.shunter.core.error.SqlState;
import dev.shunter.engine.activity.NodeQueries;
import dev.shunter.engine.report.BackendMetrics;
import dev.shunter.pgcatalog.node.NodeServices;
import dev.shunter.server.session.SessionManager;
import dev.shunter.server.session.StatementOutcome;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The Prometheus metrics of a node. No label holds a user name or a query text. */
public final class NodeMetrics implements AutoCloseable {

  private final NodeServices services;
  private final PrometheusMeterRegistry registry;
  private final JvmGcMetrics garbageCollection = new JvmGcMetrics();
  private final Map<MultiGauge, Function<BackendStatus, Number>> backendGauges =
      new LinkedHashMap<>();
  private final TrafficHistory traffic = new TrafficHistory();
  private final LearningHistory learning;
  private final PeriodicTask sampler = new PeriodicTask("traffic-sampler");
  private final Timer queryDuration;
  private final Counter resultRows;
  private final DriftHistory drift = new DriftHistory(Instant.now());
  private volatile @Nullable RefreshMetrics refreshes;
  private volatile Supplier<Integer> sessionCount = () -> 0;

  public NodeMetrics(NodeServices services) {
    this.services = services;
    registry = services.meters();
    queryDuration =
        BackendMetrics.createHistogram(
                "shunter.query.duration",
                "Time until the result of a successful query was complete")
            .register(registry);
    resultRows =
        Counter.builder("shunter.result.rows").description("Rows of results").register(registry);
    FunctionCounter.builder(
            "shunter.history.dropped", services.queries().getLocal(), NodeQueries::getDroppedCount)
        .description("Slow or failed statements that the history had no room for")
        .register(registry);
    learning = new LearningHistory(services.engine().getLog());
    List.of(
            garbageCollection,
            new JvmMemoryMetrics(),
            new ProcessorMetrics(),
            new FileDescriptorMetrics(),
            new UptimeMetrics())
        .forEach(binder -> binder.bindTo(registry));
    addGauge("shunter.connections", "Client sessions", this::getSessionCount);
    addGauge(
        "shunter.ready", "1 if the node can answer", () -> services.cluster().isReady() ? 1 : 0);
    addGauge(
        "shunter.model.version",
        "The node's model version",
        () -> services.cluster().getCurrentModel().version());
    addGauge(
        "shunter.configuration.valid",
        "0 if the last reload was refused",
        () -> services.configuration().getReloadError() == null ? 1 : 0);
    addGauge(
        "shunter.reserved.memory.bytes",
        "Memory of queries, results and temporary tables",
        services.executor()::getMemoryByteCount);
    addGauge(
        "shunter.spill.bytes",
        "Spill files of queries, results and temporary tables",
        services.executor()::getSpillByteCount);
    addBackendGauge("available", "1 if reachable", status -> status.isAvailable() ? 1 : 0);
    addBackendGauge("active.connections", "Connections in use", BackendStatus::activeConnections);
    addBackendGauge("connection.limit", "This node's share", BackendStatus::connectionLimit);
    addBackendGauge("queued.requests", "Waits for a connection", BackendStatus::queuedRequests);
    addBackendGauge(
        "copy.hits", "Fragments that copies served", status -> status.copies().hitCount());
    addBackendGauge(
        "copy.misses",
        "Fragments that copies could not serve",
        status -> status.copies().missCount());
    addBackendGauge(
        "copy.repeats", "Runs whose copies were outdated", status -> status.copies().repeatCount());
    addBackendGauge("copy.bytes", "Size of the copies", status -> status.sharing().getByteCount());
    addBackendGauge(
        "copy.publisher",
        "1 if this node publishes the copies",
        status -> services.nodeName().equals(status.sharing().publisher()) ? 1 : 0);
    addBackendGauge(
        "copy.lag.seconds",
        "Recent mean wait for current copies",
        status -> status.sharing().lagNanos() / 1e9);
    addBackendGauge(
        "barriers", "Readings of the backend's state", status -> status.copies().barrierCount());
    sampler.start(Duration.ofSeconds(1), traffic::finishInterval);
    sampler.start(
        Duration.ofSeconds(1),
        () -> learning.collectQueries(() -> services.cluster().getCurrentModel().model()));
    sampler.start(
        Duration.ofSeconds(1),
        () -> drift.collectEvents(services.cluster().getCurrentModel().model()));
  }

  public void trackSessions(SessionManager sessions) {
    sessionCount = sessions::getSessionCount;
    refreshes = new RefreshMetrics(registry, sessions);
  }

  public void recordOutcome(StatementOutcome outcome) {
    SqlState errorState = outcome.errorState();
    if (errorState != null) {
      registry.counter("shunter.statement.errors", "sqlstate", errorState.getCode()).increment();
      traffic.recordError();
    } else if (outcome.isFinished() && outcome.isQuery()) {
      queryDuration.record(outcome.elapsedNanos(), TimeUnit.NANOSECONDS);
      resultRows.increment((double) outcome.rowCount());
      traffic.recordSuccess(outcome.elapsedNanos());
    }
  }

  public int getSessionCount() {
    return sessionCount.get();
  }

  public TrafficHistory getTraffic() {
    return traffic;
  }

  public DriftHistory getDrift() {
    return drift;
  }

  public LearningHistory getLearning() {
    return learning;
  }

  /**
   * Returns the metrics in Prometheus's text format. The use of the backends depends on rows that
   * views hide, so it needs the grant on {@code shunter.backends}, which shows the same.
   */
  public synchronized String formatMetrics(User user) {
    List<BackendStatus> statuses = services.backends().listStatuses();
    backendGauges.forEach(
        (gauge, value) ->
            gauge.register(
                statuses.stream()
                    .map(
                        status ->
                            MultiGauge.Row.of(
                                Tags.of("backend", status.name()), value.apply(status)))
                    .toList(),
                true));
    if (refreshes instanceof RefreshMetrics metrics) {
      metrics.updateAges(user);
    }
    String text = registry.scrape();
    return user.canReadRelation("shunter", "backends")
        ? text
        : text.replaceAll("(?m)^(# \\w+ )?shunter_backend_(?!available).*\n", "");
  }

  private void addGauge(String name, String description, Supplier<Number> value) {
    Gauge.builder(name, value).description(description).register(registry);
  }

  private void addBackendGauge(
      String name, String description, Function<BackendStatus, Number> value) {
    backendGauges.put(
        MultiGauge.builder("shunter.backend." + name).description(description).register(registry),
        value);
  }

  @Override
  public void close() {
    sampler.close();
    garbageCollection.close();
    registry.close();
  }
}
