package dev.shunter.configuration;

import dev.shunter.cluster.ClusterOptions;
import dev.shunter.cluster.Member;
import dev.shunter.configuration.BackendConfiguration.CommonKeys;
import dev.shunter.configuration.ServerConfiguration.ViewDefinition;
import dev.shunter.core.connector.ConnectorFactory;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.ScalarNode;

/** Reads and validates a configuration file. */
public final class ConfigurationLoader {
  private static final String NAME_PATTERN = "[a-z_][a-z0-9_]{0,62}";
  private static final String NAME_RULE =
      "1 to 63 lower-case letters, digits or underscores, not starting with a digit";
  public static final String RESERVED_SCHEMA_PATTERN = "pg_.*|information_schema|shunter|system";

  /** What locates a node and its cluster. */
  record MemberSections(
      @Default("{}") ServerConfiguration.Node node,
      @Default("{}") ServerConfiguration.Cluster cluster) {
    ClusterOptions createOptions() {
      return new ClusterOptions(
          node.name(), node.dataDirectory().resolve("cluster"), cluster.members(), cluster.tls());
    }
  }

  private final Path file;
  private final Map<String, ConnectorFactory<?>> factories = new TreeMap<>();

  /** Creates a loader for the connectors on the classpath. */
  public ConfigurationLoader(Path file) {
    this(file, List.of());
    for (ConnectorFactory<?> factory : ServiceLoader.load(ConnectorFactory.class)) {
      factories.put(factory.getType(), factory);
    }
  }

  public ConfigurationLoader(Path file, List<ConnectorFactory<?>> connectorFactories) {
    this.file = file;
    connectorFactories.forEach(factory -> factories.put(factory.getType(), factory));
  }

  public Path getFile() {
    return file;
  }

  /** Reads the file, or throws {@link ConfigurationException} with all its problems. */
  public ServerConfiguration loadConfiguration() {
    return loadConfiguration(_ -> {});
  }

  /**
   * As {@link #loadConfiguration()}, with the {@code referenceListener} of a {@link RecordBinder}.
   */
  public ServerConfiguration loadConfiguration(Consumer<Path> referenceListener) {
    RecordBinder binder = new RecordBinder(file, referenceListener);
    binder.registerBinder(
        BackendConfiguration.class, (node, path) -> bindBackend(binder, node, path));
    binder.registerBinder(ViewDefinition.class, (node, path) -> bindView(binder, node, path));
    ServerConfiguration configuration = binder.bindFile(ServerConfiguration.class);
    validateAddress(binder, "listen.host", configuration.listen().getAddress(), configuration);
    validateAddress(binder, "console.host", configuration.console().getAddress(), configuration);
    validateCluster(binder, configuration);
    configuration.views().keySet().forEach(name -> validateViewName(binder, name));
    if (configuration.backends().isEmpty()) {
      binder.addProblem("backends", "at least one backend is required");
    }
    binder.throwIfInvalid();
    return configuration;
  }

  /**
   * Reads only the sections {@code node} and {@code cluster}, so that an operator's command needs
   * neither the backends' secrets nor valid other sections.
   */
  public ClusterOptions loadClusterOptions() {
    RecordBinder binder = new RecordBinder(file);
    binder.registerBinder(
        MemberSections.class,
        (node, path) -> {
          Map<String, Node> entries = binder.readEntries(node, path);
          if (entries == null) {
            return null;
          }
          binder.rejectUnknownKeys(
              entries.keySet(), RecordBinder.getKeys(ServerConfiguration.class), path);
          return binder.bindRecord(MemberSections.class, entries, path);
        });
    MemberSections sections = binder.bindFile(MemberSections.class);
    validateMembers(binder, sections);
    binder.throwIfInvalid();
    return sections.createOptions();
  }

  private static @Nullable Object bindView(RecordBinder binder, Node node, String path) {
    if (node instanceof ScalarNode) {
      return binder.bindValue(String.class, node, path) instanceof String query
          ? new ViewDefinition(query, true)
          : null;
    }
    return binder.bindMapping(ViewDefinition.class, node, path);
  }

  private @Nullable BackendConfiguration bindBackend(RecordBinder binder, Node node, String path) {
    validateSchemaName(binder, path, path.substring("backends.".length()));
    Map<String, Node> entries = binder.readEntries(node, path);
    if (entries == null) {
      return null;
    }
    CommonKeys commonKeys = (CommonKeys) binder.bindRecord(CommonKeys.class, entries, path);
    if (commonKeys != null && entries.containsKey("include") && commonKeys.include().isEmpty()) {
      binder.addProblem(path + ".include", "lists no pattern; omit the key to serve every table");
    }
    if (!(entries.get("type") instanceof ScalarNode type)) {
      return null;
    }
    ConnectorFactory<?> factory = factories.get(type.getValue().toLowerCase(Locale.ROOT));
    if (factory == null) {
      binder.addProblem(
          path + ".type",
          "unknown type; " + RecordBinder.suggestAlternative(type.getValue(), factories.keySet()));
      return null;
    }
    if (commonKeys != null && commonKeys.nativeQueries() && !factory.supportsNativeQueries()) {
      binder.addProblem(
          path + ".native_queries", "type " + commonKeys.type() + " has no native queries");
    }
    List<String> knownKeys = new ArrayList<>(RecordBinder.getKeys(CommonKeys.class));
    knownKeys.addAll(RecordBinder.getKeys(factory.getConfigurationClass()));
    binder.rejectUnknownKeys(entries.keySet(), knownKeys, path);
    Object connectorKeys = binder.bindRecord(factory.getConfigurationClass(), entries, path);
    return commonKeys == null || connectorKeys == null
        ? null
        : new BackendConfiguration(
            commonKeys, factory, connectorKeys, binder.readAuthorityFiles(path));
  }

  private static void validateAddress(
      RecordBinder binder, String path, InetSocketAddress address, ServerConfiguration root) {
    if (address.isUnresolved()) {
      binder.addProblem(path, "cannot resolve \"" + address.getHostString() + "\"");
    } else if (!address.getAddress().isLoopbackAddress() && root.security().usersFile() == null) {
      binder.addProblem(
          path, "listening beyond loopback requires authentication; set security.users_file");
    }
  }

  private static void validateMembers(RecordBinder binder, MemberSections sections) {
    ServerConfiguration.Cluster cluster = sections.cluster();
    try {
      sections.createOptions();
    } catch (IllegalArgumentException exception) {
      binder.addProblem("cluster.members", String.valueOf(exception.getMessage()));
    }
    if (cluster.tls() == null
        && !cluster.members().stream().allMatch(ConfigurationLoader::isLocal)) {
      binder.addProblem(
          "cluster.members", "members beyond loopback require authentication; set cluster.tls");
    }
  }

  private static void validateCluster(RecordBinder binder, ServerConfiguration root) {
    ServerConfiguration.Cluster cluster = root.cluster();
    validateMembers(binder, new MemberSections(root.node(), cluster));
    root.backends()
        .forEach(
            (name, backend) -> {
              if (backend.commonKeys().maxConnections() < cluster.members().size()) {
                binder.addProblem(
                    "backends." + name + ".max_connections",
                    "must be at least the number of members, " + cluster.members().size());
              }
            });
  }

  /** Returns the options of this node's part of the cluster. */
  public static ClusterOptions createClusterOptions(ServerConfiguration root) {
    return new MemberSections(root.node(), root.cluster()).createOptions();
  }

  private static boolean isLocal(Member member) {
    InetSocketAddress address = new InetSocketAddress(member.host(), member.port());
    return !address.isUnresolved() && address.getAddress().isLoopbackAddress();
  }

  private static void validateViewName(RecordBinder binder, String name) {
    if (name.matches(NAME_PATTERN + "\\." + NAME_PATTERN)) {
      validateSchemaName(binder, "views." + name, name.substring(0, name.indexOf('.')));
    } else {
      binder.addProblem("views." + name, "expected SCHEMA.NAME, each of " + NAME_RULE);
    }
  }

  private static void validateSchemaName(RecordBinder binder, String path, String name) {
    if (!name.matches(NAME_PATTERN)) {
      binder.addProblem(path, "the name becomes a schema, so it must be " + NAME_RULE);
    } else if (name.matches(RESERVED_SCHEMA_PATTERN)) {
      binder.addProblem(path, "the name \"" + name + "\" is reserved");
    }
  }
}
