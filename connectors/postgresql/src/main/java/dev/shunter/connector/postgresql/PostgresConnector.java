package dev.shunter.connector.postgresql;

import dev.shunter.connector.postgresql.wire.Login;
import dev.shunter.connector.postgresql.wire.StatementCheck;
import dev.shunter.connector.postgresql.wire.WireBackend;
import dev.shunter.connector.postgresql.wire.WireConnector;
import dev.shunter.connector.postgresql.wire.WireSession;
import dev.shunter.connector.postgresql.wire.WireStatement;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.UnservedRelation;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.Discovery;
import dev.shunter.core.connector.ExposedName;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.core.connector.RelationListing;
import dev.shunter.core.connector.RelationListing.ListedRelation;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.core.type.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Access to one database of a PostgreSQL server, version 14 or later. */
final class PostgresConnector extends WireConnector {
  /** The relations of one transaction, which has a fixed timeout. */
  private static final int PAGE_SIZE = 2000;

  private static final String COLLATION_WARNING =
      "the database's default collation is not known to order by code point, as Shunter does; <, >, BETWEEN, min, max and ORDER BY"
          + " on text can give other results than in the database (see docs/sql.md#text-order)";

  private final SchemaMapping schemas;
  private final RoleReader roleReader;
  private final boolean isLoopback;
  private final PostgresCopySource copySource;
  private final SlowStatementDetector detector = new SlowStatementDetector();

  /** That of the latest discovery on any of the backend's hosts. */
  private final AtomicReference<DatabaseProfile> profile;

  PostgresConnector(
      String backendName,
      Login login,
      @Nullable String schema,
      AtomicReference<DatabaseProfile> profile) {
    super(new WireBackend(backendName, login, new PostgresEngine()));
    schemas = new SchemaMapping(backendName, schema);
    this.profile = profile;
    isLoopback = login.endpoint().isLoopback();
    roleReader = new RoleReader(login.endpoint().toString(), backend);
    copySource = new PostgresCopySource(this, this::getBackend, this::getMajorVersion, () -> "");
  }

  WireBackend getBackend() {
    return backend;
  }

  int getMajorVersion() {
    return (int) Objects.requireNonNull(profile.get()).majorVersion();
  }

  @Override
  public CopySource findCopySource() {
    return copySource;
  }

  @Override
  public void close() {
    copySource.close();
    super.close();
  }

  RoleReader getRoleReader() {
    return roleReader;
  }

  /** Opens a session that runs {@code transactionCheck} at the start of each transaction. */
  BackendSession openCheckedSession(SessionOptions options, StatementCheck transactionCheck) {
    return new WireSession(backend, options, transactionCheck);
  }

  @Override
  public Discovery discoverRelations(RelationFilter filter) {
    RelationListing listing = listRelations(filter);
    Discovery read =
        readRelations(
            filter,
            listing.relations().stream().map(ListedRelation::name).collect(Collectors.toSet()));
    return new Discovery(
        read.tables(),
        read.unservedRelations(),
        listing.objectNames(),
        Objects.requireNonNull(profile.get()).isBytewise()
            ? List.of()
            : List.of(COLLATION_WARNING));
  }

  @Override
  public RelationListing listRelations(RelationFilter filter) {
    return new RelationLister(schemas).listRelations(backend, filter);
  }

  /** Reads the database's profile too, also without any name. */
  @Override
  public Discovery readRelations(RelationFilter filter, Set<ExposedName> names) {
    List<Table> tables = new ArrayList<>();
    List<UnservedRelation> unservedRelations = new ArrayList<>();
    List<List<ExposedName>> pages =
        names.stream().sorted().gather(Gatherers.windowFixed(PAGE_SIZE)).toList();
    for (List<ExposedName> page : pages.isEmpty() ? List.of(List.<ExposedName>of()) : pages) {
      PostgresCatalog catalog = new PostgresCatalog(backend, schemas, page);
      profile.set(catalog.getProfile());
      Discovery read = catalog.createDiscovery(filter);
      tables.addAll(read.tables());
      unservedRelations.addAll(read.unservedRelations());
    }
    return new Discovery(tables, unservedRelations);
  }

  /** PostgreSQL reports no cores. A server behind a local proxy sees another client address. */
  @Override
  public OptionalInt readCoreCount() {
    String query =
        "SELECT pg_catalog.inet_client_addr() IS NOT DISTINCT FROM pg_catalog.inet_server_addr()";
    return isLoopback
            && backend
                .queryRows(WireStatement.createPrepared(query, Type.BOOLEAN))
                .getFirst()
                .getBoolean(0)
        ? OptionalInt.of(Runtime.getRuntime().availableProcessors())
        : OptionalInt.empty();
  }

  @Override
  public Set<Table> findChangedTables(Set<Table> tables) {
    return ChangedTables.findChangedTables(backend, tables);
  }

  @Override
  public boolean mayHaveRelation(String exposedSchema, String name) {
    return !searchRelations(Set.of(new ExposedName(exposedSchema, name))).isEmpty();
  }

  @Override
  public Set<ExposedName> searchRelations(Set<ExposedName> names) {
    return PostgresCatalog.searchRelations(backend, schemas, names);
  }

  @Override
  public @Nullable PreparedFragment prepareFragment(PlanNode fragment) {
    return PostgresFragment.tryCreate(
        backend.getName(), fragment, Objects.requireNonNull(profile.get()), detector);
  }

  @Override
  public @Nullable PreparedFragment prepareRowEstimate(Table table) {
    PostgresTable handle = PostgresTable.getHandle(table);
    return PageSampler.canSample(handle) ? new PageSampler.RowEstimate(handle) : null;
  }

  @Override
  public @Nullable PreparedFragment prepareSample(PlanNode.Scan scan, int rowCount) {
    PostgresTable handle = PostgresTable.getHandle(scan.table());
    return PageSampler.canSample(handle)
            && prepareFragment(scan) instanceof PostgresFragment fragment
        ? new PageSampler.Sample(handle, fragment, rowCount)
        : null;
  }
}
