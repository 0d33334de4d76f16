package dev.shunter.server;

import com.google.common.collect.Comparators;
import com.google.common.collect.Streams;
import dev.shunter.access.GrantCheck;
import dev.shunter.access.TlsContexts;
import dev.shunter.access.account.AccountService;
import dev.shunter.access.account.UserSource;
import dev.shunter.access.reload.LiveConfiguration;
import dev.shunter.catalog.ViewColumnCache;
import dev.shunter.catalog.backend.BackendRegistry;
import dev.shunter.catalog.backend.ClusterState;
import dev.shunter.catalog.backend.LeaseExchange;
import dev.shunter.catalog.backend.PeerHostCheck;
import dev.shunter.catalog.backend.PrimaryResets;
import dev.shunter.catalog.backend.SharedCopies;
import dev.shunter.catalog.store.CatalogStore;
import dev.shunter.cluster.ClusterNode;
import dev.shunter.cluster.ClusterOptions;
import dev.shunter.cluster.ExplorationBudget;
import dev.shunter.cluster.TlsFiles;
import dev.shunter.cluster.node.ReplicatedNode;
import dev.shunter.configuration.ConfigurationException;
import dev.shunter.configuration.ConfigurationLoader;
import dev.shunter.configuration.ServerConfiguration;
import dev.shunter.core.concurrent.PeriodicTask;
import dev.shunter.core.function.FunctionRegistry;
import dev.shunter.engine.EngineOptions;
import dev.shunter.engine.ModelAdapter;
import dev.shunter.engine.QueryEngine;
import dev.shunter.engine.activity.ClusterQueries;
import dev.shunter.engine.activity.NodeQueries;
import dev.shunter.engine.distribution.ClusterDistributor;
import dev.shunter.engine.replay.RecentQueries;
import dev.shunter.engine.report.BackendMetrics;
import dev.shunter.engine.report.QueryIds;
import dev.shunter.engine.report.QueryLog;
import dev.shunter.engine.warmup.WarmUp;
import dev.shunter.executor.ExecutorOptions;
import dev.shunter.executor.QueryExecutor;
import dev.shunter.model.Model;
import dev.shunter.pgcatalog.SystemConnector;
import dev.shunter.pgcatalog.SystemFunctions;
import dev.shunter.pgcatalog.node.NodeServices;
import dev.shunter.pgwire.PgServer;
import dev.shunter.pgwire.PgServerOptions;
import dev.shunter.segments.file.FileStorage;
import dev.shunter.server.console.ConsoleServer;
import dev.shunter.server.membership.MemberWarnings;
import dev.shunter.server.membership.MemberZones;
import dev.shunter.server.monitoring.AuditLog;
import dev.shunter.server.monitoring.NodeMetrics;
import dev.shunter.server.monitoring.WarningLog;
import dev.shunter.server.session.SessionManager;
import dev.shunter.server.session.StatementOutcome;
import dev.shunter.sql.analyzer.StatementAnalyzer;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running planner: assembles its parts, and stops them in the reverse order. */
public final class PlannerNode implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PlannerNode.class);
  private static final int MESSAGE_BYTE_LIMIT = 64 << 20;

  /** Clients' messages, prepared statements and cursors may take a fifth of the heap. */
  private static final int HEAP_SHARE_DIVISOR = 5;

  /** How long a starting node delays its SQL port, so that first clients do not see 57P03. */
  private static final Duration READINESS_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration CERTIFICATE_CHECK_INTERVAL = Duration.ofMinutes(10);

  @FunctionalInterface
  private interface Listener<T> {
    T bind() throws IOException;
  }

  private final FunctionRegistry functions = SystemFunctions.createRegistry();
  private final Deque<AutoCloseable> resources;
  private final Duration shutdownTimeout;
  private final NodeServices services;
  private final ConsoleServer console;
  private final PgServer sqlServer;

  private PlannerNode(
      LiveConfiguration live, Instant warmUpDeadline, Deque<AutoCloseable> resources)
      throws IOException, InterruptedException {
    this.resources = resources;
    ServerConfiguration root = live.getConfiguration();
    shutdownTimeout = root.node().shutdownTimeout();
    ServerConfiguration.Tls tls = root.listen().tls();
    SSLContext tlsContext = tls == null ? null : TlsContexts.createServerContext(tls);

    services = startServices(live);
    NodeMetrics metrics = own(new NodeMetrics(services));
    Consumer<StatementOutcome> outcomeListener = metrics::recordOutcome;
    Supplier<Optional<String>> auditFailure;
    if (root.log().auditFile() != null) {
      AuditLog auditLog = own(new AuditLog(root.log().auditFile(), services.nodeName()));
      outcomeListener = outcomeListener.andThen(auditLog::recordOutcome);
      auditFailure = auditLog::findWriteFailure;
    } else {
      auditFailure = Optional::empty;
    }
    SessionManager sessions = own(new SessionManager(services, outcomeListener, auditFailure));
    metrics.trackSessions(sessions);
    services
        .backends()
        .setCreatedViews(
            sessions::listCreatedViews,
            (template, catalog) ->
                GrantCheck.requireOwnerGrants(template, catalog, services.accounts().getUsers()));
    Supplier<List<String>> warnings =
        () ->
            Streams.concat(
                    live.listWarnings().stream(),
                    services.accounts().listWarnings().stream(),
                    auditFailure.get().stream())
                .distinct()
                .toList();
    own(new WarningLog(warnings));
    MemberWarnings.serveWarnings(services.cluster(), warnings);
    MemberZones.serveZone(services.cluster(), root.node().zone());
    if (root.cluster().tls() instanceof TlsFiles memberTls) {
      logMemberTlsProblem(memberTls);
      own(new PeriodicTask("member-certificate"))
          .start(CERTIFICATE_CHECK_INTERVAL, () -> logMemberTlsProblem(memberTls));
    }

    InetSocketAddress consoleAddress = root.console().getAddress();
    console =
        own(
            bindPort(
                "console",
                consoleAddress,
                () ->
                    new ConsoleServer(
                        consoleAddress, tlsContext, services, metrics, auditFailure)));
    Duration warmUpTimeout = Duration.between(Instant.now(), warmUpDeadline);
    WarmUp warmUp =
        own(
            new WarmUp(
                services.backends(),
                functions,
                services.executor(),
                services.cluster(),
                warmUpTimeout));
    warmUp.startQueries();
    services.cluster().waitUntilReady(Comparators.max(warmUpTimeout, READINESS_TIMEOUT));
    services.backends().loadInferredSchemas();
    services.accounts().importFoundingFileAsLeader();
    services.backends().waitForCopies();
    if (Instant.now().isBefore(warmUpDeadline)) {
      services
          .engine()
          .createReplay(services.analyzer(), sessions::getCatalog)
          .runQueries(warmUpDeadline, warmUp::close);
    }
    warmUp.awaitQueries();
    PgServerOptions options = createSqlOptions(root.listen(), tlsContext);
    sqlServer = own(bindPort("listen", options.address(), () -> PgServer.start(options, sessions)));
    sessions.receiveCancelRequests(sqlServer::cancelStatement);
    services.cluster().setDrainHandler(this::drainConnections);
    console.setAcceptingConnections(true);
    LOGGER.info(
        "Node {} listens for SQL on {}:{}, with its console at {}://{}:{}/",
        services.nodeName(),
        root.listen().host(),
        sqlServer.getPort(),
        tls == null ? "http" : "https",
        root.console().host(),
        console.getPort());
  }

  /** Starts a node. It serves even while backends are down or its cluster has no majority. */
  public static PlannerNode start(LiveConfiguration configuration, Instant warmUpDeadline)
      throws IOException, InterruptedException {
    Deque<AutoCloseable> resources = new ArrayDeque<>();
    try {
      return new PlannerNode(configuration, warmUpDeadline, resources);
    } catch (IOException | InterruptedException | RuntimeException exception) {
      closeAll(resources);
      throw exception;
    }
  }

  NodeServices getServices() {
    return services;
  }

  public int getSqlPort() {
    return sqlServer.getPort();
  }

  public int getConsolePort() {
    return console.getPort();
  }

  /** Refuses new connections, and lets running statements and transactions finish. */
  public void drainConnections() {
    LOGGER.info("Draining connections, for at most {} s", shutdownTimeout.toSeconds());
    console.setAcceptingConnections(false);
    sqlServer.drainConnections(shutdownTimeout);
  }

  @Override
  public void close() {
    closeAll(resources);
    LOGGER.info("Stopped");
  }

  private NodeServices startServices(LiveConfiguration live) throws IOException {
    ServerConfiguration root = live.getConfiguration();
    ClusterOptions options = ConfigurationLoader.createClusterOptions(root);
    UserSource.recordStart(live);
    ClusterNode<Model> cluster =
        own(new ReplicatedNode<>(options.restrictToOwnUser(), new ModelAdapter()));
    CompletableFuture<AccountService> commandTarget = AccountService.serveCommands(cluster);
    resources.push(() -> commandTarget.cancel(false));
    CatalogStore catalogStore = new CatalogStore(cluster.getDefinitionStore());
    ClusterState clusterState =
        new ClusterState(
            () -> cluster.findConnectionRefusal().isEmpty(),
            cluster::isLeader,
            backend -> cluster.getCurrentModel().model().schemaFacts().getFacts(backend));
    BackendRegistry backends =
        own(new BackendRegistry(new SystemConnector(), functions, clusterState, catalogStore));
    ExecutorOptions executorOptions = createExecutorOptions(root);
    QueryExecutor executor = new QueryExecutor(executorOptions);
    own(
        new SharedCopies(
            root.node().name(),
            root.node().zone(),
            cluster,
            backends,
            executor.getCopyStore(),
            executorOptions.copyStorage()));
    own(new LeaseExchange(root.node().name(), cluster, backends, executor.getUserShares()));
    backends.setDistributor(
        new ClusterDistributor(root.node().name(), cluster, backends, executor));
    backends.setHostCheck(new PeerHostCheck(cluster, root.node().name(), backends));
    live.addConfigurationListener(
        configuration -> {
          backends.applyConfiguration(configuration.backends(), configuration.createViews());
          cluster.setBudget(createBudget(configuration));
        });
    EngineOptions engineOptions =
        new EngineOptions(root.limits().resultSize().byteCount(), root.exploration().rowCap());
    String nodeName = root.node().name();
    int nodeIndex =
        (int)
            root.cluster().members().stream()
                .filter(member -> member.name().compareTo(nodeName) < 0)
                .count();
    QueryLog log = new QueryLog(nodeName, new QueryIds(nodeIndex, InstantSource.system()));
    PrometheusMeterRegistry meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    QueryEngine engine =
        own(
            new QueryEngine(
                cluster,
                executor,
                backends,
                engineOptions,
                log,
                new BackendMetrics(meters),
                new RecentQueries(cluster, nodeName)));
    AccountService accounts =
        own(new AccountService(live, cluster, catalogStore, engine::readModelVersion));
    commandTarget.complete(accounts);
    return new NodeServices(
        root.node().name(),
        Instant.now(),
        live,
        accounts,
        backends,
        cluster,
        catalogStore,
        new StatementAnalyzer(functions),
        new ViewColumnCache(functions),
        executor,
        engine,
        new ClusterQueries(cluster, nodeName, own(new NodeQueries(root, engine))),
        new PrimaryResets(cluster, nodeName, backends),
        meters);
  }

  private static void logMemberTlsProblem(TlsFiles files) {
    try {
      TlsContexts.verifyMemberCertificate(files);
    } catch (ConfigurationException exception) {
      LOGGER.error("cluster.tls: {}", exception.getMessage());
    }
  }

  private static ExplorationBudget createBudget(ServerConfiguration root) {
    Map<String, Integer> slotCounts = new HashMap<>();
    root.backends()
        .forEach((name, backend) -> slotCounts.put(name, backend.commonKeys().maxConnections()));
    ServerConfiguration.Exploration exploration = root.exploration();
    return new ExplorationBudget(
        exploration.queryShare(),
        exploration.queryBurst(),
        exploration.busyShare(),
        slotCounts,
        exploration.maxDuration(),
        exploration.concurrentExperiments());
  }

  private ExecutorOptions createExecutorOptions(ServerConfiguration root) {
    ExecutorOptions defaults =
        ExecutorOptions.createDefault(root.node().dataDirectory().resolve("spill"));
    ServerConfiguration.Limits limits = root.limits();
    return new ExecutorOptions(
        defaults.nodeMemoryLimit(),
        limits.queryMemory() == null
            ? defaults.queryMemoryLimit()
            : Math.min(limits.queryMemory().byteCount(), defaults.nodeMemoryLimit()),
        defaults.spillDirectory(),
        limits.spillSize().byteCount(),
        defaults.workerCount(),
        own(new FileStorage(CopySettings.createLimits(root, defaults))));
  }

  private static PgServerOptions createSqlOptions(
      ServerConfiguration.Listen listen, @Nullable SSLContext tlsContext) {
    return new PgServerOptions(
        listen.getAddress(),
        listen.maxConnections(),
        listen.authenticationTimeout(),
        MESSAGE_BYTE_LIMIT,
        Runtime.getRuntime().maxMemory() / HEAP_SHARE_DIVISOR,
        tlsContext);
  }

  private static <T> T bindPort(String section, InetSocketAddress address, Listener<T> listener)
      throws IOException {
    try {
      return listener.bind();
    } catch (BindException exception) {
      throw new ConfigurationException(
          "%s.port: cannot listen on %s:%s: %s"
              .formatted(
                  section, address.getHostString(), address.getPort(), exception.getMessage()));
    }
  }

  private <T extends AutoCloseable> T own(T resource) {
    resources.push(resource);
    return resource;
  }

  private static void closeAll(Deque<AutoCloseable> resources) {
    while (!resources.isEmpty()) {
      try {
        resources.pop().close();
      } catch (Exception exception) {
        LOGGER.warn("Cannot stop a component", exception);
      }
    }
  }
}
