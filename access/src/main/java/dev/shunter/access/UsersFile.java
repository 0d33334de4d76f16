package dev.shunter.access;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.shunter.catalog.store.CatalogFeature;
import dev.shunter.catalog.store.ExtendedEntry;
import dev.shunter.cluster.Protocol;
import dev.shunter.configuration.ConfigurationException;
import dev.shunter.configuration.Durations;
import dev.shunter.configuration.Range;
import dev.shunter.configuration.RecordBinder;
import dev.shunter.pgwire.ScramVerifier;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.DumperOptions;
import org.yaml.snakeyaml.Yaml;

/** The content of a users file. */
public record UsersFile(
    int formatVersion, Map<String, UserEntry> users, Map<String, RoleEntry> roles) {
  static final int FORMAT_VERSION = 1;

  /**
   * One entry of {@code users}.
   *
   * @param grants may contain {@code created_at=TIME}, which grants nothing. Releases that read
   *     format 1 refuse an unknown key, but ignore and keep an unknown grant.
   */
  public record UserEntry(
      ScramVerifier password,
      boolean administrator,
      List<String> roles,
      List<String> grants,
      @Range(minimum = 0) @Nullable Integer connectionLimit) {
    static final String CREATION_PREFIX = "created_at=";

    public UserEntry withPassword(ScramVerifier newPassword) {
      return new UserEntry(newPassword, administrator, roles, grants, connectionLimit);
    }

    public UserEntry withGrants(List<String> newGrants) {
      return new UserEntry(password, administrator, roles, newGrants, connectionLimit);
    }

    /** Returns {@code grants} without the time of creation. */
    public List<String> listEffectiveGrants() {
      return grants.stream().filter(grant -> !grant.startsWith(CREATION_PREFIX)).toList();
    }

    /** Returns the latest time of creation in {@code grants}, or null if there is none. */
    public @Nullable Instant findCreationTime() {
      return grants.stream()
          .filter(grant -> grant.startsWith(CREATION_PREFIX))
          .map(grant -> Instant.parse(grant.substring(CREATION_PREFIX.length())))
          .max(Instant::compareTo)
          .orElse(null);
    }
  }

  /** One entry of {@code roles}. */
  public record RoleEntry(
      List<String> grants,
      @Nullable Duration statementTimeout,
      @Range(minimum = 0) @Nullable Integer concurrentQueries,
      @Range(minimum = 1, maximum = QueryLimits.MAXIMUM_QUEUE_SHARE) @Nullable Integer queueShare,
      @Range(minimum = 0) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer teamQueries,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean waitOnOverload)
      implements ExtendedEntry {
    private static final CatalogFeature TEAM_LIMITS =
        new CatalogFeature("team limits", Protocol.SAVED_TABLES);
    private static final CatalogFeature OVERLOAD_WAITS =
        new CatalogFeature("roles that wait on overload", Protocol.SAVED_TABLES);

    @Override
    public List<CatalogFeature> listFeatures() {
      return Stream.concat(
              GrantNames.listFeatures(grants).stream(),
              Stream.concat(
                  teamQueries == null ? Stream.empty() : Stream.of(TEAM_LIMITS),
                  waitOnOverload == null ? Stream.empty() : Stream.of(OVERLOAD_WAITS)))
          .toList();
    }

    public RoleEntry withGrants(List<String> newGrants) {
      return new RoleEntry(
          newGrants, statementTimeout, concurrentQueries, queueShare, teamQueries, waitOnOverload);
    }
  }

  /** Reads and validates a file, or throws {@code ConfigurationException}. */
  public static UsersFile read(Path file) {
    return read(new RecordBinder(file));
  }

  public static UsersFile read(RecordBinder binder) {
    UsersFile content = binder.bindFile(UsersFile.class);
    if (content.formatVersion != FORMAT_VERSION) {
      binder.addProblem("format_version", "this release reads only version " + FORMAT_VERSION);
    }
    content.users.forEach(
        (name, user) ->
            user.roles.stream()
                .filter(role -> !content.roles.containsKey(role))
                .forEach(
                    role ->
                        binder.addProblem(
                            "users." + name + ".roles", "role \"" + role + "\" does not exist")));
    content.users.forEach((name, user) -> checkUserGrants(binder, "users." + name, user));
    content.roles.forEach((name, role) -> checkGrants(binder, "roles." + name, role.grants));
    binder.throwIfInvalid();
    return content;
  }

  /** Returns the accounts by name. */
  public Map<String, Account> convertUsers() {
    Map<String, Account> accounts = new LinkedHashMap<>();
    users.forEach((name, entry) -> accounts.put(name, Account.convertFileEntry(name, entry)));
    return accounts;
  }

  private static void checkUserGrants(RecordBinder binder, String path, UserEntry user) {
    checkGrants(binder, path, user.listEffectiveGrants());
    try {
      user.findCreationTime();
    } catch (DateTimeParseException _) {
      binder.addProblem(
          path + ".grants", "expected a time such as created_at=2026-01-31T12:00:00Z");
    }
  }

  private static void checkGrants(RecordBinder binder, String path, List<String> grants) {
    for (String grant : grants) {
      if (GrantSyntax.findProblem(grant) instanceof String problem) {
        binder.addProblem(path + ".grants", problem);
      }
    }
  }

  /**
   * Replaces {@code file} atomically, keeping its ownership and mode; a new file has mode 600.
   *
   * @param references those of {@code previous}, which is the content that is replaced
   */
  void write(Path file, UsersFile previous, SecretReferences references) throws IOException {
    String text = formatYaml(references.restoreReferences("", previous.createTree(), createTree()));
    if (text.length() > RecordBinder.FILE_CHARACTER_LIMIT) {
      throw new ConfigurationException(
          "%s would exceed %d characters; move shared grants to roles"
              .formatted(file, RecordBinder.FILE_CHARACTER_LIMIT));
    }
    Path temporaryFile = Files.createTempFile(file.toAbsolutePath().getParent(), ".users", ".tmp");
    try {
      try (FileChannel channel = FileChannel.open(temporaryFile, StandardOpenOption.WRITE)) {
        ByteBuffer bytes = StandardCharsets.UTF_8.encode(text);
        while (bytes.hasRemaining()) {
          channel.write(bytes);
        }
        channel.force(true);
      }
      if (Files.exists(file)) {
        PosixFileAttributes attributes = Files.readAttributes(file, PosixFileAttributes.class);
        PosixFileAttributeView view =
            Files.getFileAttributeView(temporaryFile, PosixFileAttributeView.class);
        view.setOwner(attributes.owner());
        view.setGroup(attributes.group());
        view.setPermissions(attributes.permissions());
      }
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  private Map<String, Object> createTree() {
    Map<String, Object> userMaps = new LinkedHashMap<>();
    users.forEach((name, user) -> userMaps.put(name, convertToMap(user)));
    Map<String, Object> roleMaps = new LinkedHashMap<>();
    roles.forEach((name, role) -> roleMaps.put(name, convertToMap(role)));
    Map<String, Object> root = new LinkedHashMap<>();
    root.put("format_version", formatVersion);
    root.put("users", userMaps);
    root.put("roles", roleMaps);
    return root;
  }

  private static String formatYaml(Object root) {
    DumperOptions options = new DumperOptions();
    options.setDefaultFlowStyle(DumperOptions.FlowStyle.BLOCK);
    options.setDereferenceAliases(true);
    return new Yaml(options).dump(root);
  }

  private static Map<String, Object> convertToMap(UserEntry user) {
    Map<String, Object> map = new LinkedHashMap<>();
    map.put("password", user.password.format());
    map.put("administrator", user.administrator);
    map.put("roles", escapeAll(user.roles));
    map.put("grants", escapeAll(user.grants));
    if (user.connectionLimit != null) {
      map.put("connection_limit", user.connectionLimit);
    }
    return map;
  }

  private static Map<String, Object> convertToMap(RoleEntry role) {
    Map<String, Object> map = new LinkedHashMap<>();
    map.put("grants", escapeAll(role.grants));
    if (role.statementTimeout != null) {
      map.put("statement_timeout", Durations.format(role.statementTimeout));
    }
    if (role.concurrentQueries != null) {
      map.put("concurrent_queries", role.concurrentQueries);
    }
    if (role.queueShare != null) {
      map.put("queue_share", role.queueShare);
    }
    if (role.teamQueries != null) {
      map.put("team_queries", role.teamQueries);
    }
    if (role.waitOnOverload != null) {
      map.put("wait_on_overload", role.waitOnOverload);
    }
    return map;
  }

  private static List<String> escapeAll(List<String> values) {
    return values.stream().map(value -> value.replace("${", "$${")).toList();
  }
}
