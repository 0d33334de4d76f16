package dev.shunter.server;

import com.google.common.collect.Iterables;
import dev.shunter.access.GrantNames;
import dev.shunter.access.Impersonation;
import dev.shunter.access.LdapSettings;
import dev.shunter.access.TlsContexts;
import dev.shunter.access.User;
import dev.shunter.access.UsersFile;
import dev.shunter.catalog.CatalogSnapshot;
import dev.shunter.catalog.Relation;
import dev.shunter.catalog.SchemaOwners;
import dev.shunter.catalog.ViewColumns;
import dev.shunter.catalog.backend.TestQuery;
import dev.shunter.cluster.TlsFiles;
import dev.shunter.cluster.transport.MemberCertificates;
import dev.shunter.configuration.BackendConfiguration;
import dev.shunter.configuration.ConfigurationException;
import dev.shunter.configuration.ConfigurationLoader;
import dev.shunter.configuration.LdapConfiguration;
import dev.shunter.configuration.RelationPatterns;
import dev.shunter.configuration.ServerConfiguration;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.View;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.Discovery;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.pgcatalog.SystemConnector;
import dev.shunter.pgcatalog.SystemFunctions;
import dev.shunter.sql.analyzer.StatementAnalyzer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Validates a configuration file and everything that it refers to, without starting a node. */
@Command(
    name = "check-config",
    description = "Validates a configuration file, and queries every backend in it.")
@SuppressWarnings("NullAway.Init")
final class CheckConfigCommand implements Callable<Integer> {
  private static final int BACKEND_TIMEOUT_SECONDS = 60;

  @Option(names = "--config", required = true, paramLabel = "FILE", description = "The YAML file.")
  private Path configurationFile;

  @Spec private CommandSpec specification;
  private final Set<String> warnings = new ConcurrentSkipListSet<>();
  private final Map<String, String> feedsByBackend = new ConcurrentHashMap<>();
  private int failureCount;

  @Override
  public Integer call() {
    ServerConfiguration configuration =
        new ConfigurationLoader(configurationFile).loadConfiguration();
    Path usersFile = configuration.security().usersFile();
    Map<String, List<String>> grantsByGrantee = new LinkedHashMap<>();
    if (usersFile != null) {
      runCheck(
          "users",
          () -> {
            UsersFile content = UsersFile.read(usersFile);
            content
                .users()
                .forEach(
                    (name, user) ->
                        grantsByGrantee.put("user " + name, user.listEffectiveGrants()));
            content
                .roles()
                .forEach((name, role) -> grantsByGrantee.put("role " + name, role.grants()));
            return content.users().size() + " users";
          });
    }
    if (configuration.security().ldap() instanceof LdapConfiguration ldap) {
      runCheck("security.ldap", () -> LdapSettings.load(ldap).verifyGroups() + " groups");
    }
    ServerConfiguration.Tls tls = configuration.listen().tls();
    if (tls != null) {
      runCheck("listen.tls", () -> TlsContexts.verifyServerFiles(tls));
    }
    TlsFiles memberTls = configuration.cluster().tls();
    if (memberTls != null) {
      runCheck("cluster.tls", () -> verifyMemberFiles(memberTls, configuration.node().name()));
    }
    List<View> views = configuration.createViews();
    CatalogSnapshot catalog = checkBackends(configuration.backends(), views);
    checkViews(views, catalog);
    checkGrants(grantsByGrantee, catalog);
    catalog.getUnservedRelations().forEach(relation -> warnings.add(relation.formatMessage()));
    warnings.forEach(warning -> specification.commandLine().getOut().println("warning " + warning));
    return failureCount == 0 ? 0 : 1;
  }

  private CatalogSnapshot checkBackends(
      Map<String, BackendConfiguration> backends, List<View> views) {
    SchemaOwners owners = new SchemaOwners(backends, views);
    Map<String, CompletableFuture<Discovery>> checks = new LinkedHashMap<>();
    backends.forEach(
        (name, backend) ->
            checks.put(
                name,
                CompletableFuture.supplyAsync(
                        () -> checkBackend(name, backend, owners), Thread::startVirtualThread)
                    .orTimeout(BACKEND_TIMEOUT_SECONDS, TimeUnit.SECONDS)));
    List<Discovery> discoveries = new ArrayList<>();
    discoveries.add(new SystemConnector().discoverRelations(RelationFilter.ALL));
    Map<String, Supplier<String>> undiscovered = new LinkedHashMap<>();
    checks.forEach(
        (name, check) -> {
          runCheck("backend " + name, () -> check.join().tables().size() + " tables");
          if (check.isCompletedExceptionally()) {
            undiscovered.put(name, () -> "its check failed");
          } else {
            discoveries.add(check.join());
            if (feedsByBackend.get(name) instanceof String feed) {
              specification.commandLine().getOut().println("feed    backend " + name + ": " + feed);
            }
          }
        });
    return new CatalogSnapshot(0, List.of(), discoveries, views, undiscovered);
  }

  private Discovery checkBackend(String name, BackendConfiguration backend, SchemaOwners owners) {
    RelationFilter filter = backend.commonKeys().createFilter();
    Map<String, RelationFilter> unmatchedPatterns = new ConcurrentHashMap<>();
    for (String pattern :
        Iterables.concat(backend.commonKeys().include(), backend.commonKeys().exclude())) {
      unmatchedPatterns.put(pattern, RelationPatterns.compilePatterns(List.of(pattern)));
    }
    AtomicBoolean hasRelation = new AtomicBoolean();
    RelationFilter recordingFilter =
        RelationFilter.createDifference(
            (schema, relation) -> {
              hasRelation.set(true);
              unmatchedPatterns.values().removeIf(pattern -> pattern.isIncluded(schema, relation));
              return filter.isIncluded(schema, relation);
            },
            filter::isExcluded);
    try (Connector connector = backend.createConnector(name)) {
      Discovery discovery =
          owners.restrictDiscovery(
              name, connector.discoverRelations(recordingFilter).selectRelations(recordingFilter));
      if (!hasRelation.get() && backend.describeNamespace() instanceof String namespace) {
        throw new ConfigurationException(
            "the %s does not exist, or has no table that the backend's user sees; check its spelling and case"
                .formatted(namespace));
      }
      for (String pattern : unmatchedPatterns.keySet()) {
        warnings.add("backend %s: the pattern \"%s\" matches no relation".formatted(name, pattern));
      }
      if (TestQuery.findFailure(connector, discovery.tables()) instanceof String failure) {
        throw new IllegalStateException(failure);
      }
      discovery.warnings().forEach(warning -> warnings.add("backend " + name + ": " + warning));
      if (connector.findCopySource() instanceof CopySource source) {
        feedsByBackend.put(name, source.describeFeed());
      }
      return discovery;
    }
  }

  private void checkGrants(Map<String, List<String>> grantsByGrantee, CatalogSnapshot catalog) {
    Set<String> names = new HashSet<>();
    for (Relation relation : catalog.getRelations()) {
      names.add(GrantNames.formatSchema(relation.schema()));
      names.add(GrantNames.formatRelation(relation.schema(), relation.name()));
      if (catalog.findView(relation.schema(), relation.name()) == null
          && catalog.findTable(relation.schema(), relation.name()) instanceof Table table) {
        table
            .columns()
            .forEach(
                column ->
                    names.add(
                        GrantNames.formatColumn(table.schema(), table.name(), column.name())));
      }
    }
    catalog.getBackendNames().forEach(name -> names.add(GrantNames.formatNativeQuery(name)));
    // The cluster holds the created views, so a grant in a schema that permits them cannot be
    // checked.
    Set<String> viewSchemas =
        grantsByGrantee.values().stream()
            .flatMap(List::stream)
            .filter(grant -> grant.endsWith(User.CREATE_GRANT_SUFFIX))
            .map(grant -> grant.substring(0, grant.lastIndexOf(':')))
            .filter(schema -> !catalog.isReadOnlySchema(schema))
            .collect(Collectors.toSet());
    grantsByGrantee.forEach(
        (grantee, grants) -> {
          for (String grant : grants) {
            if (!names.contains(grant)
                && !Impersonation.isGrant(grant)
                && !viewSchemas.contains(grant.split("[.:]", 2)[0])
                && !catalog.isUndiscovered(grant.split("\\.", 2)[0])) {
              warnings.add("%s: the grant \"%s\" matches no relation".formatted(grantee, grant));
            }
          }
        });
  }

  private void checkViews(List<View> views, CatalogSnapshot catalog) {
    StatementAnalyzer analyzer = new StatementAnalyzer(SystemFunctions.createRegistry());
    for (View view : views) {
      runCheck(
          "view " + view.schema() + "." + view.name(),
          () -> ViewColumns.deriveColumns(analyzer, catalog, view).size() + " columns");
    }
  }

  private static String verifyMemberFiles(TlsFiles files, String nodeName) {
    String protocol = TlsContexts.verifyMemberFiles(files);
    try {
      MemberCertificates.requireName(files, nodeName);
    } catch (IOException exception) {
      throw new ConfigurationException(String.valueOf(exception.getMessage()));
    }
    return protocol;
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
