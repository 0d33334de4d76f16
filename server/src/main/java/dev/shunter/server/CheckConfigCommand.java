package dev.shunter.server;

import dev.shunter.cluster.TlsFiles;
import dev.shunter.core.catalog.View;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.Discovery;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.server.catalog.CatalogSnapshot;
import dev.shunter.server.catalog.ViewColumns;
import dev.shunter.server.configuration.BackendConfiguration;
import dev.shunter.server.configuration.ConfigurationLoader;
import dev.shunter.server.configuration.ServerConfiguration;
import dev.shunter.server.security.TlsContexts;
import dev.shunter.server.security.UserDirectory;
import dev.shunter.server.system.SystemConnector;
import dev.shunter.server.system.SystemFunctions;
import dev.shunter.sql.StatementAnalyzer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Validates a configuration file and everything that it refers to, without starting a node. */
@Command(
    name = "check-config",
    description = "Validates a configuration file, and connects to every backend in it.")
@SuppressWarnings("NullAway.Init")
final class CheckConfigCommand implements Callable<Integer> {
  private static final int BACKEND_TIMEOUT_SECONDS = 30;

  @Option(names = "--config", required = true, paramLabel = "FILE", description = "The YAML file.")
  private Path configurationFile;

  @Spec private CommandSpec specification;
  private int failureCount;

  @Override
  public Integer call() {
    ServerConfiguration configuration =
        new ConfigurationLoader(configurationFile).loadConfiguration();
    Path usersFile = configuration.security().usersFile();
    if (usersFile != null) {
      runCheck("users", () -> UserDirectory.load(usersFile).getUsers().size() + " users");
    }
    ServerConfiguration.Tls tls = configuration.listen().tls();
    if (tls != null) {
      runCheck("listen.tls", () -> TlsContexts.createServerContext(tls).getProtocol());
    }
    TlsFiles memberTls = configuration.cluster().tls();
    if (memberTls != null) {
      runCheck("cluster.tls", () -> TlsContexts.verifyMemberFiles(memberTls));
    }
    checkViews(configuration, checkBackends(configuration.backends()));
    return failureCount == 0 ? 0 : 1;
  }

  private List<Discovery> checkBackends(Map<String, BackendConfiguration> backends) {
    Map<String, CompletableFuture<Discovery>> discoveries = new LinkedHashMap<>();
    backends.forEach(
        (name, backend) ->
            discoveries.put(
                name,
                CompletableFuture.supplyAsync(
                        () -> discoverTables(name, backend), Thread::startVirtualThread)
                    .orTimeout(BACKEND_TIMEOUT_SECONDS, TimeUnit.SECONDS)));
    List<Discovery> results = new ArrayList<>();
    results.add(new SystemConnector().discoverRelations(RelationFilter.ALL));
    discoveries.forEach(
        (name, discovery) ->
            runCheck(
                "backend " + name,
                () -> {
                  results.add(discovery.join());
                  return discovery.join().tables().size() + " tables";
                }));
    results.stream()
        .flatMap(result -> result.unservedRelations().stream())
        .forEach(
            relation ->
                specification
                    .commandLine()
                    .getOut()
                    .println("warning " + relation.formatMessage()));
    return results;
  }

  private static Discovery discoverTables(String name, BackendConfiguration backend) {
    try (Connector connector = backend.createConnector(name)) {
      return connector.discoverRelations(RelationFilter.ALL);
    }
  }

  private void checkViews(ServerConfiguration configuration, List<Discovery> discoveries) {
    List<View> views = configuration.createViews();
    CatalogSnapshot catalog = new CatalogSnapshot(0, List.of(), discoveries, views, Map.of());
    StatementAnalyzer analyzer = new StatementAnalyzer(SystemFunctions.createRegistry());
    for (View view : views) {
      runCheck(
          "view " + view.schema() + "." + view.name(),
          () -> ViewColumns.deriveColumns(analyzer, catalog, view).size() + " columns");
    }
  }

  private void runCheck(String subject, Supplier<String> check) {
    String line;
    try {
      line = "ok      " + subject + ": " + check.get();
    } catch (RuntimeException exception) {
      failureCount++;
      line = "FAILED  " + subject + ": " + describeFailure(exception);
    }
    specification.commandLine().getOut().println(line);
  }

  private static String describeFailure(Throwable failure) {
    return switch (failure) {
      case CompletionException _ when failure.getCause() != null ->
          describeFailure(failure.getCause());
      case TimeoutException _ -> "no response within " + BACKEND_TIMEOUT_SECONDS + " seconds";
      default -> failure.getMessage() == null ? failure.toString() : failure.getMessage();
    };
  }
}
